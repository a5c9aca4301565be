//! Tells a coordinator what is left of buckets whose commits the catalog has lost.

use std::sync::Arc;

use berth_protocol::survivors::ListRemains;
use berth_rpc::Router;
use berth_types::Result;

use crate::Replicas;

impl Replicas {
    pub(crate) fn route_survivors(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |ListRemains { to, table, heads, is_binding }| {
            let this = this.clone();
            async move {
                this.check_addressee(to)?;
                let remains = this.on_disk(move |store| {
                    let of = |(bucket, head)| store.remains(&table, bucket, head, is_binding);
                    heads.into_iter().map(of).collect::<Result<Vec<_>>>()
                });
                let remains = remains.await??;
                // Compaction syncs nothing.
                this.sync().await?;
                Ok(remains)
            }
        });
    }
}
