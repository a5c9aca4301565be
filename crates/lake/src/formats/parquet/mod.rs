//! Parquet, with what pandas and Spark leave unsaid in its types.

mod annotations;
mod calendar;
mod conversion;
mod footer;
mod nested;
mod views;
mod written;

pub use self::conversion::Conversion;
pub use self::footer::Footer;
pub use self::nested::{as_json, bytes_as_text, map_leaves};
pub use self::views::{unshared_bytes, without_views};
