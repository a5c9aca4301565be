//! Columns in the narrow forms in which they are stored, so that an operator need not widen them to Arrow, or hash what
//! is a code already (journal/stored-form.md).
//!
//! ```text
//!  values                  form       held as
//!  10.50  10.25  12.00     Numbers    base 1025, offsets 25 0 175 in a byte each
//!  'web'  'app'  'web'     Coded      entries 'web' 'app', codes 0 1 0
//!  anything                Plain      Arrow
//! ```
//!
//! A [`Chunk`] is to these what a batch is to Arrow's arrays. It has only rows that count: whoever drops some copies the
//! rest, which is cheap while they are narrow.
//!
//! Invariant: a form decides only speed. Any column may come in any form, and in another from one chunk to the next.

mod ahead;
pub mod bits;
mod calendar;
mod chunk;
mod coded;
mod column;
mod grain;
pub mod lanes;
mod numbers;
mod offsets;
mod simd;

pub use ahead::Ahead;
pub use calendar::Calendar;
pub use chunk::Chunk;
pub use coded::Coded;
pub use column::{Column, Long, Numerics};
pub use grain::Grain;
pub use numbers::Numbers;
pub use offsets::{Offsets, Width};
pub use simd::{prefetch, vectorised};
