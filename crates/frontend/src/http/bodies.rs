//! Requests' and replies' bodies, charged to the user's quota for as long as they are in memory.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use berth_coordinator::Charge;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::REQUEST_BYTES_MAX;
use crate::COPIES_OF_A_REQUEST;
use crate::socket::STALL_MAX;

const PIECE_BYTES: usize = 32 << 10;
/// Of a reply that is given up, what may stay in its connection's buffers.
const STRANDED_BYTES_MAX: usize = 4 * PIECE_BYTES;

/// What a request's body has been charged, or why it could not be. Keep it until the request is answered.
pub struct Upload(Arc<Mutex<Result<Charge>>>);

impl Upload {
    /// A longer body than [`REQUEST_BYTES_MAX`] is a stream of messages, which are held one at a time.
    pub fn charge(body: Body, charge: Charge) -> (Body, Upload) {
        let (quota, shared) = (charge.quota().clone(), Arc::new(Mutex::new(Ok(charge))));
        let (upload, mut received_bytes) = (Upload(shared.clone()), 0);
        let counted = body.into_data_stream().map(move |data| {
            // Without its cause, by which tonic would take a client's cancel for the end of a whole upload.
            let data = data.map_err(|cause| {
                Code::ProtocolViolation.error(format!("the request was cut short: {cause}"))
            })?;
            received_bytes = (received_bytes + data.len()).min(REQUEST_BYTES_MAX);
            Ok((data, COPIES_OF_A_REQUEST * received_bytes))
        });
        let charged = counted.and_then(move |(data, bytes)| {
            let (quota, shared) = (quota.clone(), shared.clone());
            async move {
                let grow = || shared.lock().as_mut().map_err(|refusal| refusal.clone())?.grow_to(bytes);
                let grown = quota.patiently(grow).await;
                grown.map(|()| data).inspect_err(|refusal| *shared.lock() = Err(refusal.clone()))
            }
        });
        let charged = charged.map_err(axum::Error::new);
        (Body::from_stream(charged), upload)
    }

    pub fn refusal(&self) -> Option<Error> {
        self.0.lock().as_ref().err().cloned()
    }
}

/// A reply that keeps its charge until the client has taken the last byte, has gone, or has taken none for long.
///
/// The socket of an HTTP/2 client that gives the reply no window never stalls. So a large reply is handed over in pieces.
pub fn charged_reply(bytes: Vec<u8>, charge: Charge) -> Response {
    struct Charged(Vec<u8>, #[expect(dead_code, reason = "held until dropped")] Arc<Mutex<Charge>>);

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let (length, charge) = (bytes.len(), Arc::new(Mutex::new(charge)));
    if length <= STRANDED_BYTES_MAX {
        return Bytes::from_owner(Charged(bytes, charge)).into_response();
    }
    let (sender, mut pieces) = mpsc::channel(1);
    tokio::spawn(async move {
        for piece in bytes.chunks(PIECE_BYTES) {
            let Ok(Ok(room)) = timeout(STALL_MAX, sender.reserve()).await else { break };
            room.send(Bytes::from_owner(Charged(piece.to_vec(), charge.clone())));
        }
        charge.lock().shrink_to(STRANDED_BYTES_MAX);
    });
    let given_up = stream::iter([Err(Code::Cancelled.error("the client has stopped reading"))]);
    let pieces = stream::poll_fn(move |context| pieces.poll_recv(context)).map(Ok).chain(given_up);
    ([(CONTENT_LENGTH, length)], Body::from_stream(pieces.take(length.div_ceil(PIECE_BYTES)))).into_response()
}
