//! `xxh3(value, seed)`: a quick hash of 64 bits, whose sums tell sets of values apart.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType::{Int64, Utf8View};
use arrow::datatypes::Int64Type;
use berth_columns::simd;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::scalar::Scalar;

/// An integer is hashed as its eight bytes, the lowest first.
pub const XXH3: Scalar = Scalar {
    name: "xxh3",
    takes: |kinds| match kinds {
        [value, _] if value.is_integer() => Some(vec![Int64, Int64]),
        [_, _] => Some(vec![Utf8View, Int64]),
        _ => None,
    },
    gives: |_| Int64,
    compute: |arguments| {
        let (values, seeds) = (&arguments[0], arguments[1].as_primitive::<Int64Type>().values());
        let hash = |bytes: &[u8], seed: &i64| xxh3_64_with_seed(bytes, seed.cast_unsigned()).cast_signed();
        let hashes = match values.as_primitive_opt::<Int64Type>() {
            Some(integers) => {
                let mut hashes = vec![0; seeds.len()];
                simd!(
                    for ((own, it), seed) in hashes.iter_mut().zip(&integers.values()[..]).zip(&seeds[..]) {
                        *own = of_integer(it.cast_unsigned(), seed.cast_unsigned()).cast_signed();
                    }
                );
                hashes.into()
            }
            None => {
                values.as_string_view().bytes_iter().zip(seeds).map(|(it, seed)| hash(it, seed)).collect()
            }
        };
        Ok(Arc::new(Int64Array::new(hashes, NullBuffer::union(values.nulls(), arguments[1].nulls())))
            as ArrayRef)
    },
};

/// What the library gives for eight bytes, in a form that is vectorised.
#[inline(always)]
fn of_integer(value: u64, seed: u64) -> u64 {
    const SECRET: u64 = 0x1cad_21f7_2c81_017c ^ 0xdb97_9083_e96d_d4de;
    const FACTOR: u64 = 0x9fb2_1c65_1e98_df25;
    let hash = value.rotate_left(32) ^ SECRET.wrapping_sub(seed ^ (seed.swap_bytes() & (u64::MAX << 32)));
    let hash = (hash ^ hash.rotate_left(49) ^ hash.rotate_left(24)).wrapping_mul(FACTOR);
    let hash = (hash ^ (hash >> 35).wrapping_add(8)).wrapping_mul(FACTOR);
    hash ^ hash >> 28
}

#[cfg(test)]
mod tests {
    use berth_types::hash::mix;

    use super::*;

    #[test]
    fn an_integer_has_the_hash_of_its_bytes() {
        for (value, seed) in (0..1000).map(|n| (mix(n) >> (n % 64), mix(!n) >> (n % 61))) {
            assert_eq!(of_integer(value, seed), xxh3_64_with_seed(&value.to_le_bytes(), seed));
        }
    }
}
