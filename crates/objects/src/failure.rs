//! What a failed request means. Nothing else reads the library's errors.
//!
//! Invariant: only the store's own word makes an object absent. Whatever is not understood is an outage, which tells
//! nothing of the object.

use std::collections::BTreeMap;
use std::error::Error as StdError;
use std::io;

use object_store::RetryError;

/// S3 sends these with 400, though the request was right.
const PASSING: [&str; 9] = [
    "RequestTimeout",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentSHA256Mismatch",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
    "KMS.ThrottlingException",
    "RequestLimitExceeded",
];
/// And these, where 403 would be expected.
const OF_KEYS: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

/// S3 has sent the client to another region. The library's error for that has no kind, and lacks the region.
#[derive(Debug, thiserror::Error)]
#[error("the bucket is in {}: set AWS_REGION, or the option aws_region", .0.as_deref().unwrap_or("another region"))]
pub(crate) struct Moved(pub Option<String>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The store has answered that it has no such object.
    Absent,
    NoBucket,
    /// The object is not the version, or has not the length, that was asked for.
    Changed,
    /// An object was to be created, and one has the name.
    Taken,
    /// The keys are wrong or have expired, or lack the right.
    Denied,
    /// The settings do not suit the bucket, as with a wrong region.
    Misconfigured,
    /// The only kind that is worth another try. A write may have been carried out, or may yet be.
    Unreachable,
}

impl Failure {
    pub fn of(error: &object_store::Error) -> Failure {
        use object_store::Error::*;
        let reply = causes(error).find_map(<dyn StdError>::downcast_ref::<RetryError>);
        let body = reply.and_then(RetryError::body).unwrap_or_default();
        let says = |code: &&str| has_code(body, code);
        match (error, reply.and_then(RetryError::status).map(|status| status.as_u16())) {
            _ if says(&"NoSuchBucket") => Failure::NoBucket,
            _ if is_passing(body) => Failure::Unreachable,
            _ if OF_KEYS.iter().any(says) => Failure::Denied,
            _ if causes(error).any(<dyn StdError>::is::<Moved>) => Failure::Misconfigured,
            (NotFound { .. }, _) => Failure::Absent,
            (AlreadyExists { .. }, _) => Failure::Taken,
            (Precondition { .. }, _) | (_, Some(416)) => Failure::Changed,
            (PermissionDenied { .. } | Unauthenticated { .. }, _) => Failure::Denied,
            // The store's own refusals have their kinds. These are of the service that gives this machine its keys.
            (_, Some(401 | 403 | 404)) => Failure::Unreachable,
            (_, Some(408 | 409 | 429)) => Failure::Unreachable,
            (_, Some(400..=499 | 501)) => Failure::Misconfigured,
            _ => Failure::Unreachable,
        }
    }
}

fn has_code(body: &str, code: &str) -> bool {
    body.contains(&format!("<Code>{code}</Code>"))
}

/// Whether the `body` of a refusal asks for the same request again.
pub(crate) fn is_passing(body: &str) -> bool {
    PASSING.iter().any(|code| has_code(body, code))
}

/// The error, and all below it.
pub fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn StdError + 'static)> {
    std::iter::successors(Some(error as &dyn StdError), |cause| (*cause).source())
}

/// The library's own error, from what its writer gives when it is shut down.
pub fn of_writer(error: io::Error) -> object_store::Error {
    error
        .downcast()
        .unwrap_or_else(|cause| object_store::Error::Generic { store: "file", source: cause.into() })
}

/// Without the keys among `options`. After its message, S3 quotes the key and the token that it was sent. Others may do
/// so within it.
pub fn without_keys(text: &str, options: &BTreeMap<String, String>) -> String {
    let text = text.split_inclusive("</Message>").next().unwrap_or_default().to_owned();
    let keys = options
        .iter()
        .filter(|(name, value)| (name.contains("_key") || name.contains("token")) && !value.is_empty());
    keys.fold(text, |text, (_, key)| text.replace(key, "..."))
}
