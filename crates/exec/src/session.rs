//! The dialect's session, with the physical optimiser that keeps a plan to one stream.

use std::sync::LazyLock;

use datafusion::execution::SessionState;

pub(crate) static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    berth_sql::session::builder().with_physical_optimizer_rules(crate::one_partition::rules()).build()
});

/// A session in which `now()` is the time of this call. Its catalog is shared by the whole process.
pub fn session() -> SessionState {
    let mut session = SESSION.clone();
    session.mark_start_execution();
    session
}
