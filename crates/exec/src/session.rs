//! The dialect's session, for those that plan a statement without the planner.

use berth_sql::session::SESSION;
use datafusion::execution::SessionState;

/// A session in which `now()` is the time of this call. Its catalog is shared by the whole process.
pub fn session() -> SessionState {
    let mut session = SESSION.clone();
    session.mark_start_execution();
    session
}
