//! `tests/slt/numerics.slt` holds the results to PostgreSQL's. These hold the quick ways to the general one.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// Their digits end at every size that matters: of 64 bits, of a view, of a key's chunks and of 128 bits.
fn numbers() -> Vec<Number> {
    let mut random = StdRng::seed_from_u64(7);
    let drawn = (0..300).map(|_| {
        let alphabet: &[u8] = if random.random_bool(0.5) { b"0123456789" } else { b"009" };
        let digits = (0..random.random_range(1..48))
            .map(|_| char::from(alphabet[random.random_range(0..alphabet.len())]));
        let digits = String::from_iter(digits);
        format!("{}{digits}e{}", ["", "-"][random.random_range(0..2)], random.random_range(-45..5))
    });
    let chosen = [
        "0",
        "0.00",
        "1",
        "1.0",
        "-1",
        "-10",
        "-0.1",
        "-1234567.890",
        "123456789012",
        "0.0000000001",
        "1e-200",
        "1e200",
        "NaN",
        "inf",
        "-inf",
    ]
    .map(String::from);
    let ends = [i128::MIN, i128::MAX, 1 << 87, -(1 << 87), i64::MIN.into()].map(|end| end.to_string());
    drawn.chain(chosen).chain(ends).map(|text| Number::read(&text).unwrap().unwrap()).collect()
}

fn key(number: &Number) -> Vec<u8> {
    let mut key = Vec::new();
    number.encode_key(&mut key);
    key
}

#[test]
fn a_number_comes_back_from_its_bytes_its_key_and_its_text() {
    for number in numbers() {
        let (mut bytes, text) = (Vec::new(), number.to_string());
        number.encode(&mut bytes);
        assert_eq!(Number::decode(&bytes).to_string(), text);
        assert_eq!(Number::decode(&key(&number)).to_string(), number.trimmed().to_string());
        if let Some(small) = Small::read(text.as_bytes()) {
            assert_eq!(Number::from(small).to_string(), text);
        }
        let (stored, is_read) = Small::of_stored_view(arrow::array::make_view(text.as_bytes(), 0, 0));
        assert_eq!(is_read, text.len() <= 12 && number.finite().is_some(), "{text}");
        assert!(!is_read || Number::from(stored).to_string() == text, "{text}");
        if let Some(small) = number.small().filter(|small| small.digits() <= 38) {
            let mut own = Vec::new();
            small.encode_key(&mut own);
            assert_eq!(own, key(&number), "{text}");
        }
        if let Some(view) = number.small().and_then(Small::key_view) {
            assert_eq!(view.to_le_bytes()[4..], key(&number), "{text}");
        }
    }
}

#[test]
fn keys_are_in_the_order_of_their_numbers() {
    let all = Vec::from_iter(numbers().into_iter().map(|number| (key(&number), number)));
    for (key, number) in &all {
        for (other_key, other) in &all {
            assert_eq!(key.cmp(other_key), number.cmp(other), "{number} and {other}");
        }
    }
}

#[test]
fn small_numbers_give_the_value_and_the_scale_that_any_do() {
    let all = Vec::from_iter(numbers().iter().filter_map(Number::small));
    let same = |quick: Option<Small>, general: Result<Number>| {
        quick.inspect(|quick| assert_eq!(Number::from(*quick).to_string(), general.unwrap().to_string()));
    };
    for a in all.iter().copied() {
        let x = Number::from(a);
        same(a.sqrt(), x.sqrt());
        same(Some(a.trimmed()), Ok(x.trimmed()));
        for rounding in [Rounding::Nearest, Rounding::TowardZero, Rounding::Down, Rounding::Up] {
            (-40..50).for_each(|places| same(a.rounded(places, rounding), x.rounded(places, rounding)));
        }
        for b in all.iter().copied() {
            let y = Number::from(b);
            same(a.plus(b), x.plus(&y));
            same(a.times(b), x.times(&y));
            same(a.over(b), x.over(&y));
            for (count, is_root) in [(1, true), (4, false), (7, true)] {
                let quick = Small::variance(Small::whole(count), a, b, true, is_root);
                quick.inspect(|_| same(quick, Ok(Number::variance(count, &x, &y, true, is_root).unwrap())));
            }
            same(a.remainder(b), x.remainder(&y));
            assert!(a.compare(b).is_none_or(|order| order == x.cmp(&y)));
        }
    }
}

#[test]
fn wide_numbers_give_the_bytes_that_any_do() {
    let bytes = |number: Numeric| {
        let mut bytes = Vec::new();
        number.encode(&mut bytes);
        bytes
    };
    let mut random = StdRng::seed_from_u64(9);
    let near_a_power = (80..260).map(|bits| {
        let units =
            ((BigInt::from(1) << bits) + random.random_range(-1..2)) * [1, -1][random.random_range(0..2)];
        Number::Finite(Finite { units, scale: [0, 0, 2, 70][random.random_range(0..4)] })
    });
    let all = numbers().into_iter().step_by(3).chain(near_a_power);
    let all = Vec::from_iter(all.filter_map(|it| Some((Wide::decode(&bytes(it.clone().into()))?, it))));
    assert!(all.len() > 250);
    let same = |quick: Option<Wide>, general: Result<Number>| {
        let Some(quick) = quick else { return };
        let expected = bytes(general.unwrap().into());
        assert_eq!(bytes(Numeric::Wide(quick)), expected);
        assert_eq!(quick.view(&mut [0; Wide::BYTES_MAX], 5).0, arrow::array::make_view(&expected, 0, 5));
    };
    for (a, x) in &all {
        same(Some(*a), Ok(x.clone()));
        same(Some(*a), Ok((*a).into()));
        for precision in [1, 20, 39, 65, 76, 77, 90] {
            (-2..12).for_each(|scale| same(a.fitted(precision, scale), x.fitted(precision, scale)));
        }
        for (b, y) in &all {
            same(a.plus(*b), x.plus(y));
            same(a.minus(*b), x.minus(y));
            same(a.times(*b), x.times(y));
            assert!(a.compare(*b).is_none_or(|order| order == x.cmp(y)));
        }
    }
}

#[test]
fn any_bytes_are_some_number() {
    let mut random = StdRng::seed_from_u64(8);
    for length in (0..40).cycle().take(2000) {
        let bytes =
            Vec::from_iter((0..length).map(|_| [0, 1, 127, 128, 192, 224, 255][random.random_range(0..7)]));
        let number = Number::decode(&bytes);
        assert!(number.finite().is_none_or(|value| value.exponent() <= WHOLE_DIGITS_MAX + 1));
    }
}
