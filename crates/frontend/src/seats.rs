//! A role's `CONNECTION LIMIT`. As in PostgreSQL, it does not bind an admin.
//!
//! A coordinator counts its own sessions exactly, and those include the running requests of HTTP and Flight SQL. It asks
//! the others only when a PostgreSQL client logs in, which is rare enough.

use std::collections::HashMap;
use std::sync::Arc;

use berth_catalog::Principal;
use berth_coordinator::{Coordinator, Viewer};
use berth_types::{Code, Result};
use parking_lot::Mutex;

/// A session holds a clone of its role's.
pub type Seat = Arc<()>;

/// By the role's id.
#[derive(Default)]
pub struct Seats(Mutex<HashMap<u32, Seat>>);

impl Seats {
    pub fn take(&self, role: &Principal, coordinator: &Coordinator) -> Result<Seat> {
        let (limit, mut all) = (limit(role, coordinator), self.0.lock());
        if !all.contains_key(&role.id) {
            all.retain(|_, seat| Arc::strong_count(seat) > 1);
        }
        let seat = all.entry(role.id).or_default();
        check_room(role, Arc::strong_count(seat) - 1, limit).map(|()| seat.clone())
    }
}

/// Counts the role's PostgreSQL connections to all coordinators that answer.
pub async fn check_cluster(role: &Principal, coordinator: &Coordinator) -> Result<()> {
    let limit @ Some(_) = limit(role, coordinator) else { return Ok(()) };
    let open = coordinator.activity(Some(Viewer { name: &role.name, role: Some(role.id) })).await;
    check_room(role, open.len(), limit)
}

/// A limit of 0 also closes what takes no seat, such as the console's pages, which send several requests at once.
pub fn check_any(role: &Principal, coordinator: &Coordinator) -> Result<()> {
    check_room(role, 0, limit(role, coordinator))
}

fn limit(role: &Principal, coordinator: &Coordinator) -> Option<u32> {
    coordinator.catalog().cached().access.roles.get(&*role.name).filter(|it| !it.is_admin)?.connection_limit
}

fn check_room(role: &Principal, open: usize, limit: Option<u32>) -> Result<()> {
    match limit.is_none_or(|limit| open < limit as usize) {
        true => Ok(()),
        false => {
            Err(Code::TooManyConnections.error(format!("too many connections for role \"{}\"", role.name)))
        }
    }
}
