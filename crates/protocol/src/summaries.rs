//! What a worker tells of the summaries that it keeps.

use berth_types::SummaryStatus;
use serde::{Deserialize, Serialize};

use crate::call;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListSummaries;
call!(64, Bulk, ListSummaries => Vec<SummaryStatus>, false);
