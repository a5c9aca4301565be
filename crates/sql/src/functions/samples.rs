//! What TABLESAMPLE is computed with. A row is in the sample if its *lot*, from 0 up to 1, is less than the *share*.

use std::sync::Arc;

use arrow::array::{AsArray, Float64Array, Int64Array};
use arrow::compute::binary;
use arrow::datatypes::DataType::{Float64, Int64};
use arrow::datatypes::{Float64Type, Int64Type};
use berth_types::Code;
use berth_types::hash::{self, mix};

use super::scalar::Scalar;
use crate::error::wrap;

pub const FUNCTIONS: [Scalar; 3] = [SHARE, IDENTITY, LOT];

/// Of a percentage.
const SHARE: Scalar = Scalar {
    name: "sample_share",
    takes: |kinds| (kinds.len() == 1).then(|| vec![Float64]),
    gives: |_| Float64,
    compute: |arguments| {
        let shares = arguments[0].as_primitive::<Float64Type>().iter().map(|percent| match percent {
            Some(percent @ 0.0..=100.0) => Ok(Some(percent / 100.0)),
            _ => Err(wrap(Code::InvalidSample.error("sample percentage must be between 0 and 100"))),
        });
        Ok(Arc::new(shares.collect::<Result<Float64Array, _>>()?))
    },
};

/// One number for any values. It is the hash that places rows in buckets, which no build can change.
const IDENTITY: Scalar = Scalar {
    name: "sample_identity",
    takes: |kinds| (!kinds.is_empty()).then(|| kinds.to_vec()),
    gives: |_| Int64,
    compute: |arguments| {
        let hashes = hash::rows(arguments, arguments[0].len()).map_err(wrap)?;
        Ok(Arc::new(Int64Array::from_iter_values(hashes.into_iter().map(u64::cast_signed))))
    },
};

/// Of an identity and a seed.
const LOT: Scalar = Scalar {
    name: "sample_lot",
    takes: |kinds| (kinds.len() == 2).then(|| vec![Int64, Float64]),
    gives: |_| Float64,
    compute: |arguments| {
        if arguments[1].null_count() > 0 {
            return Err(wrap(
                Code::InvalidSampleSeed.error("TABLESAMPLE REPEATABLE parameter cannot be null"),
            ));
        }
        let (identities, seeds) =
            (arguments[0].as_primitive::<Int64Type>(), arguments[1].as_primitive::<Float64Type>());
        Ok(Arc::new(binary::<_, _, _, Float64Type>(identities, seeds, |identity, seed| {
            // The mix of zero is zero, so a seed of 0 is inverted first.
            let bits = mix(identity.cast_unsigned() ^ mix(!seed.to_bits()));
            (bits >> (u64::BITS - f64::MANTISSA_DIGITS)) as f64 / (1u64 << f64::MANTISSA_DIGITS) as f64
        })?))
    },
};
