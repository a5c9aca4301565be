//! Counts the copies of the catalog that are on their way, so that slow ones are waited for and not begun again.

use std::net::SocketAddr;
use std::sync::Arc;

use tokio::sync::watch;

/// The keeper of each. None for one that is being encoded, decoded or stored.
#[derive(Default)]
pub(crate) struct Copies(Arc<watch::Sender<Vec<Option<SocketAddr>>>>);

/// A copy counts until this is dropped.
pub(crate) struct Copying(Copies, Option<SocketAddr>);

impl Copies {
    pub fn begin(&self, keeper: Option<SocketAddr>) -> Copying {
        self.0.send_modify(|all| all.push(keeper));
        Copying(Copies(self.0.clone()), keeper)
    }

    pub fn is_any_under_way(&self) -> bool {
        !self.0.borrow().is_empty()
    }

    /// False if there was none.
    pub async fn wait_for(&self, keeper: SocketAddr) -> bool {
        let mut all = self.0.subscribe();
        let has_any = all.borrow().contains(&Some(keeper));
        has_any && all.wait_for(|all| !all.contains(&Some(keeper))).await.is_ok()
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        let Copying(Copies(all), keeper) = self;
        all.send_modify(|all| {
            _ = all.swap_remove(all.iter().position(|it| it == keeper).expect("it was counted"))
        });
    }
}
