//! Trino's client protocol.

use hyper::Request;
use serde::Deserialize;
use serde_json::Value;

use crate::failure::Failure;
use crate::http::Http;
use crate::record::Rows;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Page {
    next_uri: Option<String>,
    data: Option<Vec<Vec<Value>>>,
    error: Option<PageError>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct PageError {
    error_name: String,
    message: String,
}

pub async fn query(http: &Http, url: &str, sql: &str) -> Result<Rows, Failure> {
    let text = |cell| match cell {
        Value::Null => None,
        Value::String(text) => Some(text),
        other => Some(other.to_string()),
    };
    let (mut request, mut body) = (Request::post(format!("{url}/v1/statement")), sql);
    let mut rows = Rows::new();
    loop {
        let session = [("User", "bench"), ("Catalog", "hive"), ("Schema", "freight")];
        request =
            session.iter().fold(request, |r, (name, value)| r.header(format!("X-Trino-{name}"), *value));
        let reply = http.send(request, body).await.map_err(|error| Failure::Lost(format!("{error:#}")))?;
        let page: Page = serde_json::from_slice(&reply).map_err(|error| Failure::Lost(error.to_string()))?;
        if let Some(PageError { error_name, message }) = page.error {
            return Err(Failure::Refused { code: error_name, message });
        }
        rows.extend(page.data.into_iter().flatten().map(|row| row.into_iter().map(text).collect()));
        let Some(next) = page.next_uri else { return Ok(rows) };
        (request, body) = (Request::get(next), "");
    }
}
