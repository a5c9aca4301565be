//! S3 sends 200 before it knows how a copy or a listing ends, so only the body tells. The library takes any XML for a
//! listing's last page, and any body without an error for a finished copy. Every client reads its replies through this.

use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use serde::Deserialize;
use tokio::time::timeout;

pub const SILENCE_MAX: Duration = Duration::from_secs(30);
/// No reply comes before an upload has ended, so that gets this long on top.
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 100_000;

#[derive(Debug)]
pub(crate) struct CheckingConnector;

#[derive(Debug)]
struct CheckingClient {
    inner: HttpClient,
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
            has_read_timeout: options.get_config_value(&ClientConfigKey::ReadTimeout).is_some(),
        }))
    }
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.has_read_timeout {
            return self.ask(request).await;
        }
        let sending =
            Duration::from_secs(request.body().content_length() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
        let answered = timeout(SILENCE_MAX + sending, self.ask(request)).await;
        answered
            .map_err(|_| HttpError::new_boxed(HttpErrorKind::Timeout, "the store does not answer".into()))?
    }
}

impl CheckingClient {
    async fn ask(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Asked::by(&request);
        let response = self.inner.execute(request).await?;
        let Some(asked) = asked.filter(|_| response.status().is_success()) else { return Ok(response) };
        let (head, body) = response.into_parts();
        // The library asks again after an error of this kind, and both requests may be repeated.
        let body = body.bytes().await.map_err(|cause| HttpError::new(HttpErrorKind::Request, cause))?;
        match asked.flaw_in(&body) {
            Some(flaw) => Err(HttpError::new_boxed(HttpErrorKind::Request, flaw.into())),
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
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
