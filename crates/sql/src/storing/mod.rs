//! Values on their way into a table, from a client or from a query: checked, and given the form that it stores.

mod convert;
mod digest;
mod sizes;
mod target;
mod text_column;

pub use convert::{Misfit, convert, convert_foreign, null_refused};
pub use digest::{digest_of_changes, digest_of_rows};
pub use sizes::{first_within, sizes};
pub use target::{Form, Target, stored_column};
pub use text_column::{TextColumn, text_column};
