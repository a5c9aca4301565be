//! Counts a column's distinct values, by HyperLogLog.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// 512 registers: a standard error of 4.6%, for half a kilobyte in each commit.
const REGISTER_BITS: u32 = 9;
const REGISTERS: usize = 1 << REGISTER_BITS;

/// Its registers only grow, so each may keep bits of the hash of a value that is long gone.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sketch(Vec<u8>);

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch(vec![0; REGISTERS])
    }
}

impl Sketch {
    #[inline]
    pub fn add_hash(&mut self, hash: u64) {
        let register = &mut self.0[hash as usize % REGISTERS];
        *register = (*register).max(hash.leading_zeros().min(u64::BITS - REGISTER_BITS) as u8 + 1);
    }

    pub fn merge(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine = (*mine).max(*theirs));
    }

    /// Clears the registers that would not raise those of `known`. Merging it into `known`, or into anything that
    /// `known` grows to, gives the same as before, and zeros compress to next to nothing.
    pub fn omit_known(&mut self, known: &Sketch) {
        for (mine, theirs) in self.0.iter_mut().zip(&known.0) {
            *mine = if *mine > *theirs { *mine } else { 0 };
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|rank| *rank == 0)
    }

    pub fn distinct(&self) -> f64 {
        let count = REGISTERS as f64;
        let sum: f64 = self.0.iter().map(|&rank| 1.0 / (1u64 << rank) as f64).sum();
        let estimate = 0.7213 / (1.0 + 1.079 / count) * count * count / sum;
        let empty = self.0.iter().filter(|&&rank| rank == 0).count();
        if estimate <= 2.5 * count && empty > 0 { count * (count / empty as f64).ln() } else { estimate }
    }

    /// Without its zeros, for messages that are not compressed.
    pub(crate) fn write_sparse<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let set = (0u16..).zip(&self.0).filter(|(_, rank)| **rank > 0);
        Vec::from_iter(set.map(|(at, rank)| u16::from(*rank) << REGISTER_BITS | at)).serialize(out)
    }

    pub(crate) fn read_sparse<'a, D: Deserializer<'a>>(input: D) -> Result<Sketch, D::Error> {
        let mut sketch = Sketch::default();
        for word in Vec::<u16>::deserialize(input)? {
            sketch.0[usize::from(word) % REGISTERS] = (word >> REGISTER_BITS) as u8 % 64;
        }
        Ok(sketch)
    }
}
