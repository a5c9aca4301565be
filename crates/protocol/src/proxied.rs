//! The calls by which workers copy replicas, by way of a coordinator.

use std::net::SocketAddr;

use berth_rpc::Call;
use serde::{Deserialize, Serialize};

use crate::call;
use crate::data::{Describe, FetchSegments};
use crate::seals::{DescribeSeals, FetchRange, ListSeal};
use crate::staged::ListStaged;
use crate::writes::PeerStage;

/// Asks a coordinator to make a call, for a worker that gets no answer from its peer. No reply means that the
/// coordinator got none either. A build without it declines it, which comes to the same.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proxied<C> {
    pub peer: SocketAddr,
    pub call: C,
}
call!(92, Bulk, Proxied<Describe> => Option<<Describe as Call>::Reply>);
call!(93, Bulk, Proxied<FetchSegments> => Option<<FetchSegments as Call>::Reply>);
call!(94, Bulk, Proxied<DescribeSeals> => Option<<DescribeSeals as Call>::Reply>);
call!(95, Bulk, Proxied<FetchRange> => Option<<FetchRange as Call>::Reply>);
call!(98, Bulk, Proxied<ListSeal> => Option<<ListSeal as Call>::Reply>);
call!(97, Bulk, Proxied<PeerStage> => Option<<PeerStage as Call>::Reply>);
call!(96, Bulk, Proxied<ListStaged> => Option<<ListStaged as Call>::Reply>);
