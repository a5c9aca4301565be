//! Tells a coordinator what is left of buckets whose commits the catalog has lost.

use std::sync::Arc;

use berth_protocol::survivors::{ListRemains, Orphan, Stock, TakeStock};
use berth_rpc::Router;
use berth_types::{Code, ReplicaKey, Result};

use crate::Replicas;

impl Replicas {
    pub(crate) fn route_survivors(self: &Arc<Self>, router: &mut Router) {
        let this = self.clone();
        router.on(move |TakeStock { to, era }| {
            let this = this.clone();
            async move {
                this.check_addressee(to)?;
                let current = this.current.borrow().clone();
                let current = current.filter(|it| it.desired_state.fences.next_writer.era() == era);
                let current =
                    current.ok_or_else(|| Code::Unavailable.error("it has yet to hear of the loss"))?;
                let stock = this.on_disk(move |store| {
                    let orphans = store.orphans(&current)?.into_iter();
                    Result::Ok(Stock {
                        orphans: orphans
                            .map(|(key, survivor, has_won)| Orphan { key, survivor, has_won })
                            .collect(),
                        lagging: store
                            .lacking(current.heads())
                            .into_iter()
                            .map(|(key, _)| key.table)
                            .collect(),
                    })
                });
                let stock: Result<Stock> = stock.await?;
                // Other copies go on the strength of this.
                this.sync().await?;
                stock
            }
        });
        let this = self.clone();
        router.on(move |ListRemains { to, table, heads, is_binding }| {
            let this = this.clone();
            async move {
                this.check_addressee(to)?;
                let keys = heads.iter().map(|&(bucket, _)| ReplicaKey { table: table.id, bucket });
                this.reinstate(keys.collect()).await?;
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
