//! A [plain numeric](berth_types::NUMERIC) counts units of its last place.

use std::sync::LazyLock;

use arrow::datatypes::i256;

pub const PLACES: i8 = 38;

static POWERS: LazyLock<Vec<i256>> = LazyLock::new(|| {
    Vec::from_iter(std::iter::successors(Some(i256::ONE), |power| power.checked_mul(i256::from(10))))
});

pub fn ten_to(exponent: i8) -> i256 {
    POWERS[exponent as usize]
}

pub fn digits(units: i256) -> i8 {
    POWERS.partition_point(|power| *power <= units.wrapping_abs()) as i8
}

pub fn widened(units: i128, scale: i8) -> i256 {
    i256::from_i128(units) * ten_to(PLACES - scale)
}
