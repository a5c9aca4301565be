//! Tells a coordinator how many live rows there are at some heads.

use std::sync::Arc;

use berth_protocol::counts::CountRows;
use berth_rpc::Router;
use berth_types::{Head, ReplicaKey};

use crate::Replicas;

impl Replicas {
    pub(crate) fn route_counts(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |CountRows { to, heads }| {
            let this = this.clone();
            async move {
                this.check_addressee(to)?;
                this.check_disk_answers()?;
                this.on_disk(move |store| {
                    let count = |(key, head): (ReplicaKey, Head)| {
                        Some(store.read(key.table, &[(key.bucket, head)]).ok()?[0].rows())
                    };
                    heads.into_iter().map(count).collect()
                })
                .await
            }
        });
    }
}
