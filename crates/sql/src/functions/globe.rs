//! Distances on the globe.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use berth_types::{Code, Result};

use super::scalar::Scalar;
use crate::error::wrap;

/// The mean radius, by the International Union of Geodesy and Geophysics.
const EARTH_RADIUS_M: f64 = 6_371_008.8;

/// Metres along a great circle. Takes the longitude and the latitude of each of two points, in degrees.
pub const DISTANCE: Scalar = Scalar {
    name: "st_distance_sphere",
    takes: |kinds| {
        (kinds.len() == 4 && kinds.iter().all(DataType::is_numeric)).then(|| vec![DataType::Float64; 4])
    },
    gives: |_| DataType::Float64,
    compute: |arguments| {
        let columns = [0, 1, 2, 3].map(|at| arguments[at].as_primitive::<Float64Type>());
        let distances = (0..columns[0].len()).map(|row| {
            let is_known = columns.iter().all(|column| column.is_valid(row));
            is_known.then(|| distance(columns.map(|column| column.value(row)))).transpose()
        });
        Ok(Arc::new(distances.collect::<Result<Float64Array>>().map_err(wrap)?))
    },
};

/// By Vincenty's formula for a sphere, which keeps its precision both for near points and for opposite ones.
fn distance([from_east, from_north, to_east, to_north]: [f64; 4]) -> Result<f64> {
    for (east, north) in [(from_east, from_north), (to_east, to_north)] {
        if !(east.abs() <= 180.0 && north.abs() <= 90.0) {
            let message = format!("longitude {east:?} and latitude {north:?} are no point on the globe");
            return Err(Code::OutOfRange.error(message));
        }
    }
    let [(from_sin, from_cos), (to_sin, to_cos), (apart_sin, apart_cos)] =
        [from_north, to_north, to_east - from_east].map(|degrees| degrees.to_radians().sin_cos());
    let across = (to_cos * apart_sin).hypot(from_cos * to_sin - from_sin * to_cos * apart_cos);
    Ok(EARTH_RADIUS_M * across.atan2(from_sin * to_sin + from_cos * to_cos * apart_cos))
}
