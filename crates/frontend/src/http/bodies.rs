//! Requests' and replies' bodies, charged to the user's quota for as long as they are in memory.

use std::sync::Arc;

use axum::body::Body;
use berth_coordinator::Charge;
use berth_types::{Code, Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;

use super::REQUEST_BYTES_MAX;
use crate::COPIES_OF_A_REQUEST;

/// What a request's body has been charged, or why it could not be. Keep it until the request is answered.
pub struct Upload(Arc<Mutex<Result<Charge>>>);

impl Upload {
    /// A longer body than [`REQUEST_BYTES_MAX`] is a stream of messages, which are held one at a time.
    pub fn charge(body: Body, charge: Charge) -> (Body, Upload) {
        let shared = Arc::new(Mutex::new(Ok(charge)));
        let (upload, mut received_bytes) = (Upload(shared.clone()), 0);
        let charged = body.into_data_stream().map(move |data| {
            // Without its cause, by which tonic would take a client's cancel for the end of a whole upload.
            let data = data.map_err(|cause| {
                axum::Error::new(Code::ProtocolViolation.error(format!("the request was cut short: {cause}")))
            })?;
            received_bytes = (received_bytes + data.len()).min(REQUEST_BYTES_MAX);
            let mut state = shared.lock();
            if let Ok(charge) = &mut *state
                && let Err(refusal) = charge.grow_to(COPIES_OF_A_REQUEST * received_bytes)
            {
                *state = Err(refusal);
            }
            state.as_ref().map(|_| data).map_err(|refusal| axum::Error::new(refusal.clone()))
        });
        (Body::from_stream(charged), upload)
    }

    pub fn refusal(&self) -> Option<Error> {
        self.0.lock().as_ref().err().cloned()
    }
}

/// A reply that keeps its charge until the client has taken the last byte, or has gone.
pub fn charged_reply(bytes: Vec<u8>, charge: Charge) -> Bytes {
    struct Charged(Vec<u8>, #[expect(dead_code, reason = "held until dropped")] Charge);

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Charged(bytes, charge))
}
