//! For processors with AVX-512 and its instructions on bytes: Intel's since Ice Lake, and AMD's since Zen 4.
//!
//! Parquet's values lie side by side. Three instructions unpack a vector of them, whatever their width:
//!
//! ```text
//! packed                aaabbbcccddd...
//! each word's bytes     aaabbbcc......  bbcccddd......     a permutation
//! each lane's bits      aaabbbc bbbcc.. cccddd. ddd....    a shift for each byte
//! its own bits          aaa0000 bbb0000 ccc0000 ddd0000    a mask
//! ```
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::sync::LazyLock;

use crate::{Ahead, Width};

use super::portable;

const VECTOR_BYTES: usize = 64;

#[inline]
pub fn is_there() -> bool {
    static IS_THERE: LazyLock<bool> = LazyLock::new(|| {
        is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    });
    *IS_THERE
}

/// The operands of those three instructions.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Unpacking([[u8; VECTOR_BYTES]; 3]);

/// For lanes of 1, 2, 4 and 8 bytes, by width. None if a word's values would not lie within eight bytes.
static UNPACKINGS: [[Option<Unpacking>; 65]; 4] = {
    let (mut all, mut at) = ([[None; 65]; 4], 0);
    while at < 4 * 65 {
        all[at / 65][at % 65] = Unpacking::of(1 << (at / 65), at % 65);
        at += 1;
    }
    all
};

impl Unpacking {
    const fn of(lane_bytes: usize, width: usize) -> Option<Unpacking> {
        let ([mut bytes, mut shifts, mut masks], mut at) = ([[0; VECTOR_BYTES]; 3], 0);
        let word_bits = 8 / lane_bytes * width;
        while at < VECTOR_BYTES {
            let (first_bit, lane, bits_below) =
                (at / 8 * word_bits, at % 8 / lane_bytes, at % lane_bytes * 8);
            if first_bit % 8 + word_bits > 64 {
                return None;
            }
            bytes[at] = (first_bit / 8 + at % 8) as u8;
            shifts[at] = (first_bit % 8 + lane * width + bits_below) as u8;
            masks[at] = !u8::MAX.unbounded_shl(width.saturating_sub(bits_below) as u32);
            at += 1;
        }
        Some(Unpacking([bytes, shifts, masks]))
    }

    #[inline]
    fn get<T>(width: u8) -> Option<&'static Unpacking> {
        UNPACKINGS[size_of::<T>().ilog2() as usize][usize::from(width)].as_ref()
    }
}

/// The permutation that keeps the low `to` bytes of each lane of `from`.
const fn narrowing(from: usize, to: usize) -> [u8; VECTOR_BYTES] {
    let (mut bytes, mut at) = ([0; VECTOR_BYTES], 0);
    while at < VECTOR_BYTES {
        bytes[at] = (at / to * from + at % to) as u8;
        at += 1;
    }
    bytes
}

/// Runs `$body` for each vector's worth of `$all`. It is compiled apart for the last, which alone may be short.
macro_rules! each_vector {
    ($part:ident of $lane:ident in $all:expr => $body:expr) => {
        let mut whole = $all.chunks_exact_mut(VECTOR_BYTES / size_of::<$lane>());
        for $part in &mut whole {
            $body
        }
        let $part = whole.into_remainder();
        if !$part.is_empty() {
            $body
        }
    };
}

/// Calls the one of four instructions that is for lanes of this type.
macro_rules! by_lane {
    ($lane:ty: $one:ident $two:ident $four:ident $eight:ident, $($operand:expr),*) => {
        match size_of::<$lane>() {
            1 => $one($($operand),*),
            2 => $two($($operand),*),
            4 => $four($($operand),*),
            _ => $eight($($operand),*),
        }
    };
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
pub fn unpack<T: Width>(mut bytes: &[u8], width: u8, out: &mut [T]) {
    let Some(unpacking) = Unpacking::get::<T>(width) else { return portable::unpack(bytes, width, out) };
    each_vector!(out of T in out => store(unpack_next::<T>(&mut bytes, width, unpacking), out));
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
pub fn add_up<T: Width>(bytes: &[u8], width: u8, least: u64, sum: T, out: &mut [T]) -> T {
    match Unpacking::get::<u32>(width).filter(|_| size_of::<T>() <= 4) {
        Some(unpacking) => add_up_in::<u32, T>(bytes, (width, unpacking), least, sum, out),
        None => match Unpacking::get::<u64>(width) {
            Some(unpacking) => add_up_in::<u64, T>(bytes, (width, unpacking), least, sum, out),
            None => portable::add_up(bytes, width, least, sum, out),
        },
    }
}

/// In lanes of `L`, which has four bytes or eight.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
fn add_up_in<L, T: Width>(
    mut bytes: &[u8],
    (width, unpacking): (u8, &Unpacking),
    least: u64,
    sum: T,
    out: &mut [T],
) -> T {
    let (is_narrow, zero) = (size_of::<L>() == 4, _mm512_setzero_si512());
    let add = |a, b| if is_narrow { _mm512_add_epi32(a, b) } else { _mm512_add_epi64(a, b) };
    let in_all =
        |it: u64| if is_narrow { _mm512_set1_epi32(it as i32) } else { _mm512_set1_epi64(it as i64) };
    let narrowing = load(&const { narrowing(size_of::<L>(), size_of::<T>()) });
    let (least, mut before) = (in_all(least), in_all(sum.wide()));
    each_vector!(out of L in out => {
        // Each step adds the lanes that are twice as far back as the last one's.
        let mut sums = add(unpack_next::<L>(&mut bytes, width, unpacking), least);
        if is_narrow {
            sums = add(sums, _mm512_alignr_epi32::<15>(sums, zero));
        }
        sums = add(sums, _mm512_alignr_epi64::<7>(sums, zero));
        sums = add(sums, _mm512_alignr_epi64::<6>(sums, zero));
        sums = add(sums, _mm512_alignr_epi64::<4>(sums, zero));
        let (values, last) = (add(sums, before), in_all(out.len() as u64 - 1));
        store(if size_of::<L>() == size_of::<T>() { values } else { _mm512_permutexvar_epi8(narrowing, values) }, out);
        let all = if is_narrow { _mm512_permutexvar_epi32(last, sums) } else { _mm512_permutexvar_epi64(last, sums) };
        before = add(before, all);
    });
    T::of(_mm_cvtsi128_si64(_mm512_castsi512_si128(before)) as u64)
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
pub fn look_up<T: Width>(codes: &mut [T], entries: &[T]) {
    if size_of_val(entries) > 2 * VECTOR_BYTES {
        return portable::look_up(codes, entries);
    }
    let (low, high) = (load(entries), load(entries.get(VECTOR_BYTES / size_of::<T>()..).unwrap_or_default()));
    each_vector!(codes of T in codes => {
        let values = by_lane!(
            T: _mm512_permutex2var_epi8 _mm512_permutex2var_epi16 _mm512_permutex2var_epi32 _mm512_permutex2var_epi64,
            low, load(codes), high
        );
        store(values, codes)
    });
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn spread<T: Width>(mut values: &[T], mask: &[u64], out: &mut [T]) {
    let mut row = 0;
    each_vector!(out of T in out => {
        let rows = next_bits::<T>(mask, &mut row);
        let spread = by_lane!(
            T: _mm512_maskz_expand_epi8 _mm512_maskz_expand_epi16 _mm512_maskz_expand_epi32 _mm512_maskz_expand_epi64,
            rows as _, load(values)
        );
        store(spread, out);
        values.split_off(..rows.count_ones() as usize).expect("each row has a value");
    });
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn compress<T: Width>(values: &[T], mask: &[u64], mut out: &mut [T], mut ahead: Ahead) {
    let mut row = 0;
    for values in values.chunks(VECTOR_BYTES / size_of::<T>()) {
        ahead.fetch_line();
        let rows = next_bits::<T>(mask, &mut row);
        let kept = by_lane!(
            T: _mm512_maskz_compress_epi8 _mm512_maskz_compress_epi16 _mm512_maskz_compress_epi32
                _mm512_maskz_compress_epi64,
            rows as _, load(values)
        );
        // The next one overwrites what is too much.
        store(kept, out);
        out.split_off_mut(..rows.count_ones() as usize).expect("each row has a place");
    }
}

#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
pub fn keep_members<T: Width>(values: &[T], step: i32, bits: &[u64], mask: &mut [u64], mut ahead: Ahead) {
    if size_of::<T>() == 8 {
        return portable::keep_members(values, step, bits, mask, ahead);
    }
    if size_of::<T>() == 1 {
        let window = window(bits, step);
        let bit_of = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
        for (word, values) in mask.iter_mut().zip(values.chunks(VECTOR_BYTES)) {
            ahead.fetch_line();
            let (values, low) = (load(values), |all, bits| _mm512_and_si512(all, _mm512_set1_epi8(bits)));
            let bytes = _mm512_permutexvar_epi8(low(_mm512_srli_epi16::<3>(values), 31), load(&window));
            *word = _mm512_mask_test_epi8_mask(*word, bytes, _mm512_shuffle_epi8(bit_of, low(values, 7)));
        }
        return;
    }
    // A short bitmap lies in registers, where to look sixteen words up takes an instruction for each 1,024 bits.
    let vectors: [__m512i; 4] = std::array::from_fn(|at| load(bits.get(8 * at..).unwrap_or_default()));
    let in_two = |at: usize, places| _mm512_permutex2var_epi32(vectors[at], places, vectors[at + 1]);
    let each = (values, step, 64 * bits.len(), mask, ahead);
    match bits.len() {
        ..=16 => keep_members_by(each, |_, places| in_two(0, places)),
        17..=32 => keep_members_by(each, |_, places| {
            let is_high = _mm512_test_epi32_mask(places, _mm512_set1_epi32(32));
            _mm512_mask_blend_epi32(is_high, in_two(0, places), in_two(2, places))
        }),
        // SAFETY: it reads only for the `rows` whose places lie in `bits`.
        _ => keep_members_by(each, |rows, places| unsafe {
            _mm512_mask_i32gather_epi32::<4>(_mm512_setzero_si512(), rows, places, bits.as_ptr().cast())
        }),
    }
}

/// The 256 bits from `first` on. Those outside `bits` are clear.
fn window(bits: &[u64], first: i32) -> [u64; 4] {
    let word =
        |at: i32| u128::from(usize::try_from(at).ok().and_then(|at| bits.get(at)).copied().unwrap_or(0));
    [0, 1, 2, 3]
        .map(|at| (first >> 6) + at)
        .map(|at| ((word(at + 1) << 64 | word(at)) >> (first & 63)) as u64)
}

/// `words` gives the bitmap's words of 32 bits at some places, for the rows that are still open.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
fn keep_members_by<T: Width>(
    (values, step, bits, mask, mut ahead): (&[T], i32, usize, &mut [u64], Ahead),
    words: impl Fn(__mmask16, __m512i) -> __m512i,
) {
    // Compared before the step is added, since that may wrap.
    let (first, end) = (step.min(0).unsigned_abs(), (bits as i64 - i64::from(step)).min(u32::MAX.into()));
    let count = _mm512_set1_epi32((end - i64::from(first)).max(0) as i32);
    let (first, step, one) = (_mm512_set1_epi32(first as i32), _mm512_set1_epi32(step), _mm512_set1_epi32(1));
    let sixteen = |values: &[T], rows: u16| {
        let values = widened(values);
        let rows = _mm512_mask_cmplt_epu32_mask(rows, _mm512_sub_epi32(values, first), count);
        let places = _mm512_add_epi32(values, step);
        let words = words(rows, _mm512_srli_epi32::<5>(places));
        u64::from(_mm512_mask_test_epi32_mask(rows, words, _mm512_rolv_epi32(one, places)))
    };
    let (whole, rest) = values.as_chunks::<64>();
    for (word, values) in mask.iter_mut().zip(whole) {
        ahead.fetch_64::<T>();
        let mut kept = 0;
        for at in [0, 16, 32, 48] {
            kept |= sixteen(&values[at..][..16], (*word >> at) as u16) << at;
        }
        *word = kept;
    }
    if let Some(last) = mask.get_mut(whole.len()) {
        let each = rest.chunks(16).zip([0, 16, 32, 48]);
        *last = each.fold(0, |kept, (values, at)| kept | sixteen(values, (*last >> at) as u16) << at);
    }
}

#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2,popcnt")]
pub fn list<T: Width>(mask: &[u64], first: T, mut out: &mut [T]) {
    if size_of::<T>() != 4 {
        return portable::list(mask, first, out);
    }
    let (bytes, mut first) = (load(&const { narrowing(1, 1) }), first.wide() as i32);
    for word in mask {
        // A store of nothing is very slow where there is no memory.
        if out.is_empty() {
            return;
        }
        let (mut own, mut left) = (_mm512_maskz_compress_epi8(*word, bytes), word.count_ones() as usize);
        loop {
            // The next one overwrites what is too much.
            store(
                _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(own)), _mm512_set1_epi32(first)),
                out,
            );
            out.split_off_mut(..left.min(16)).expect("each row has a place");
            if left <= 16 {
                break;
            }
            (own, left) = (_mm512_alignr_epi32::<4>(own, own), left - 16);
        }
        first = first.wrapping_add(64);
    }
}

/// The first sixteen, each in a lane of 32 bits.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn widened<T: Width>(values: &[T]) -> __m512i {
    let is_whole = values.len() >= 16;
    // SAFETY: each reads only sixteen of `values`, which need not be aligned.
    unsafe {
        match size_of::<T>() {
            1 if is_whole => _mm512_cvtepu8_epi32(_mm_loadu_si128(values.as_ptr().cast())),
            2 if is_whole => _mm512_cvtepu16_epi32(_mm256_loadu_si256(values.as_ptr().cast())),
            1 => _mm512_cvtepu8_epi32(_mm512_castsi512_si128(load(values))),
            2 => _mm512_cvtepu16_epi32(_mm512_castsi512_si256(load(values))),
            _ => load(values),
        }
    }
}

/// Those of a vector of `T`.
#[inline]
fn next_bits<T>(mask: &[u64], row: &mut usize) -> u64 {
    let (first, lanes) = (*row, VECTOR_BYTES / size_of::<T>());
    *row = first.wrapping_add(lanes);
    mask[first / 64] >> (first % 64) & u64::MAX >> (64 - lanes)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,bmi2")]
fn unpack_next<T>(packed: &mut &[u8], width: u8, Unpacking([bytes, shifts, masks]): &Unpacking) -> __m512i {
    let words = _mm512_permutexvar_epi8(load(bytes), load(packed));
    *packed = &packed[packed.len().min(8 / size_of::<T>() * usize::from(width))..];
    _mm512_and_si512(_mm512_multishift_epi64_epi8(load(shifts), words), load(masks))
}

/// As many as fit, and then zeros.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load<T: Width>(from: &[T]) -> __m512i {
    // SAFETY: both read only bytes of `from`, and neither needs them aligned.
    unsafe {
        match size_of_val(from) {
            VECTOR_BYTES.. => _mm512_loadu_si512(from.as_ptr().cast()),
            bytes => _mm512_maskz_loadu_epi8(_bzhi_u64(u64::MAX, bytes as u32), from.as_ptr().cast()),
        }
    }
}

/// As many as fit.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn store<T: Width>(vector: __m512i, to: &mut [T]) {
    // SAFETY: both write only bytes of `to`, and neither needs them aligned. Any bytes are an integer.
    unsafe {
        match size_of_val(to) {
            VECTOR_BYTES.. => _mm512_storeu_si512(to.as_mut_ptr().cast(), vector),
            bytes => {
                _mm512_mask_storeu_epi8(to.as_mut_ptr().cast(), _bzhi_u64(u64::MAX, bytes as u32), vector)
            }
        }
    }
}
