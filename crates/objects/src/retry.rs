//! How long a store may be silent, and for how long a request is repeated. After that, its work goes to another node.

use std::time::Duration;

use object_store::{BackoffConfig, RetryConfig};
use tokio::time::Instant;

use crate::failure::Failure;

pub const SILENCE_MAX: Duration = Duration::from_secs(30);
pub(crate) const RETRY: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_secs(2),
        base: 2.0,
    },
    max_retries: 100,
    retry_timeout: Duration::from_secs(20),
};
const TRIES: u32 = 8;

/// Asks again if a reply breaks off. The library does so by itself for all else, and then has used up the time.
pub async fn whole_reply<T, F: Future<Output = object_store::Result<T>>>(
    ask: impl Fn() -> F,
) -> object_store::Result<T> {
    let began = Instant::now();
    for _ in 1..TRIES {
        match ask().await {
            Err(error)
                if Failure::of(&error) == Failure::Unreachable && began.elapsed() < RETRY.retry_timeout => {}
            outcome => return outcome,
        }
    }
    ask().await
}
