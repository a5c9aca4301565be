//! S3 sends 200 before it knows how a copy or a listing ends, so only the body tells. The library takes any XML for a
//! listing's last page, and any body without an error for a finished copy. Every client reads its replies through this.

use std::time::Duration;

use async_trait::async_trait;
use futures::stream;
use http_body_util::{BodyExt, StreamBody};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use quick_xml::escape::{escape, unescape};
use serde::Deserialize;
use tokio::time::timeout;

use crate::failure::{Moved, is_passing};
use crate::keys;
use crate::retry::SILENCE_MAX;
use crate::s3_copies::Signer;

/// No reply comes before an upload has ended, so that gets this long on top.
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 100_000;

#[derive(Debug)]
pub(crate) struct CheckingConnector(pub Option<Signer>);

#[derive(Debug)]
struct CheckingClient {
    inner: HttpClient,
    signer: Option<Signer>,
    /// The node's variables have set one, which replaces [`SILENCE_MAX`].
    has_read_timeout: bool,
}

#[derive(Clone, Copy, Debug)]
enum Asked {
    Listing,
    Copy,
}

/// By the name of its root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Reply {
    #[serde(rename = "ListBucketResult", alias = "ListObjectsV2Output", alias = "ListObjectsV2Result")]
    Page {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    #[serde(rename = "CopyObjectResult", alias = "CopyPartResult")]
    Copied {},
    Error {
        code: String,
    },
}

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient {
            inner: ReqwestConnector::default().connect(options)?,
            signer: self.0.clone(),
            has_read_timeout: options.get_config_value(&ClientConfigKey::ReadTimeout).is_some(),
        }))
    }
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(signer) = &self.signer {
            let added = signer.add_key_of_source(&mut request).await;
            added.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        }
        let asked = Asked::by(&request);
        let mut response = self.send(request).await?;
        // The library refuses an object whose uploader gave it such a header, as with a file's name. None of them is used.
        let is_unread = |name| response.headers().get_all(name).iter().any(|value| value.to_str().is_err());
        for name in Vec::from_iter(response.headers().keys().filter(|name| is_unread(*name)).cloned()) {
            response.headers_mut().remove(name);
        }
        if response.status().as_u16() == 400 {
            let (mut head, body) = response.into_parts();
            let body = body.bytes().await.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
            // The library repeats no request after a 400, and any after a 503.
            if is_passing(&String::from_utf8_lossy(&body)) {
                head.status = 503.try_into().expect("it is a status");
            }
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        if matches!(response.status().as_u16(), 301 | 307) {
            let region = response.headers().get("x-amz-bucket-region").and_then(|name| name.to_str().ok());
            return Err(HttpError::new(HttpErrorKind::InvalidRequest, Moved(region.map(String::from))));
        }
        let Some(asked) = asked.filter(|_| response.status().is_success()) else { return Ok(response) };
        let (head, body) = response.into_parts();
        // The library asks again after an error of this kind, and both requests may be repeated.
        let body = body.bytes().await.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        let body = match (asked.flaw_in(&body), asked, str::from_utf8(&body)) {
            (Some(flaw), ..) => return Err(HttpError::new_boxed(HttpErrorKind::Request, flaw.into())),
            (None, Asked::Listing, Ok(page)) => {
                with_stand_ins(&with_stand_ins(page, "<Key>"), "<Prefix>").into()
            }
            (None, ..) => body.into(),
        };
        Ok(HttpResponse::from_parts(head, body))
    }
}

impl CheckingClient {
    /// The library's own limit on silence would also end an upload that is getting on well.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.has_read_timeout {
            return self.inner.execute(request).await;
        }
        let silence = || HttpError::new_boxed(HttpErrorKind::Timeout, "the store does not answer".into());
        let sending =
            Duration::from_secs(request.body().content_length() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
        let response =
            timeout(SILENCE_MAX + sending, self.inner.execute(request)).await.map_err(|_| silence())??;
        let next = move |mut body: HttpResponseBody| async move {
            let frame = timeout(SILENCE_MAX, body.frame()).await.map_err(|_| silence())?;
            Ok::<_, HttpError>(frame.transpose()?.map(|frame| (frame, body)))
        };
        Ok(response.map(|body| HttpResponseBody::new(StreamBody::new(stream::try_unfold(body, next)))))
    }
}

/// With a stand-in for each odd key that follows `tag`.
fn with_stand_ins(page: &str, tag: &str) -> String {
    let mut pieces = page.split_inclusive(tag);
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |page, piece| {
        let (text, rest) = piece.split_at(piece.find('<').unwrap_or(0));
        let stand_in = unescape(text).ok().and_then(|key| keys::stand_in(&key));
        page + &stand_in.map_or(text.into(), escape) + rest
    })
}

impl Asked {
    fn by(request: &HttpRequest) -> Option<Asked> {
        if request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2")) {
            return Some(Asked::Listing);
        }
        request.headers().contains_key("x-amz-copy-source").then_some(Asked::Copy)
    }

    fn flaw_in(self, body: &[u8]) -> Option<String> {
        match (self, quick_xml::de::from_reader(body)) {
            (Asked::Listing, Ok(Reply::Page { is_truncated, next_continuation_token })) => (is_truncated
                && next_continuation_token.is_empty())
            .then(|| "the store cut a listing short, and gave no token to go on with".into()),
            (Asked::Copy, Ok(Reply::Copied {})) => None,
            (_, Ok(Reply::Error { code })) => Some(format!("the store answered <Code>{code}</Code>")),
            (Asked::Listing, _) => Some("the store's reply is no listing".into()),
            (Asked::Copy, _) => Some("the store's reply does not say that it has copied the file".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_reply_of_the_right_kind_is_taken() {
        let page = r#"<?xml version="1.0"?> <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
            <Contents><Key>a&amp;b</Key></Contents><IsTruncated>true</IsTruncated><Contents><Key>c</Key></Contents>
            <NextContinuationToken>c</NextContinuationToken></ListBucketResult>"#;
        let copied =
            r#"<?xml version="1.0"?>   <CopyObjectResult><ETag>&quot;1&quot;</ETag></CopyObjectResult>"#;
        for (asked, reply, other) in [(Asked::Listing, page, copied), (Asked::Copy, copied, page)] {
            assert_eq!(asked.flaw_in(reply.as_bytes()), None);
            assert!(asked.flaw_in(other.as_bytes()).is_some());
            for end in 0..reply.len() {
                assert!(asked.flaw_in(&reply.as_bytes()[..end]).is_some(), "{asked:?} cut at {end}");
            }
        }
    }
}
