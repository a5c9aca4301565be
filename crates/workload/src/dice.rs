//! Random values that depend on nothing but the seed, a row's number and a label.

#[derive(Clone, Copy)]
pub struct Dice(u64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    /// Independent dice for one row, or for one of a row's children.
    #[inline]
    pub fn of(self, row: i64) -> Self {
        Self(mix(self.0 ^ row as u64))
    }

    /// Uniform over 64 bits. Inlined, so that the label is hashed when the crate is compiled.
    #[inline(always)]
    pub fn bits(self, label: &str) -> u64 {
        let salt = label.bytes().fold(0u64, |salt, byte| salt.wrapping_mul(131).wrapping_add(byte.into()));
        mix(self.0 ^ salt.rotate_left(32))
    }

    /// Uniform in [0, 1).
    #[inline(always)]
    pub fn draw(self, label: &str) -> f64 {
        (self.bits(label) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Uniform in 0..n.
    #[inline(always)]
    pub fn pick(self, label: &str, n: i32) -> i32 {
        (self.draw(label) * f64::from(n)) as i32
    }

    /// In 0..n, and the higher the power the more often near 0.
    #[inline(always)]
    pub fn pick_skewed(self, label: &str, n: i32, power: f64) -> i32 {
        // `powf` may round differently on another machine; products and square roots never do.
        debug_assert_eq!((power * 2.0).fract(), 0.0, "powers go by halves");
        let draw = self.draw(label);
        let half = if power.fract() == 0.0 { 1.0 } else { draw.sqrt() };
        ((0..power as u32).fold(half, |product, _| product * draw) * f64::from(n)) as i32
    }
}

/// One step of SplitMix64.
#[inline]
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
