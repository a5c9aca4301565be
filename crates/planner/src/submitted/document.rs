//! The JSON of a fragmented plan. `docs/plans/schema.json` says the same to other tools.

use std::collections::HashSet;

use berth_types::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::fragment::FRAGMENTS_MAX;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"an object like {"fragments": [...]}"#)]
pub struct Document<F> {
    #[serde(rename = "$schema", default, skip_serializing)]
    _schema: Option<String>,
    pub fragments: Vec<F>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with an id, a body and an output")]
pub struct Spec {
    pub id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub substrait: Option<String>,
    pub output: OutputSpec,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<SplitSpec>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = r#"an output must be "gather", "broadcast", "result", {"hash": [columns]} or {"buckets_of": table, "by": [columns]}"#
)]
pub enum OutputSpec {
    Whole(Whole),
    Hash { hash: Vec<String> },
    BucketsOf { buckets_of: String, by: Vec<String> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Whole {
    Gather,
    Broadcast,
    Result,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = r#"a split must be {"by": [columns]} or {"rows_of": table}"#
)]
pub enum SplitSpec {
    By { by: Vec<String> },
    RowsOf { rows_of: String },
}

/// The fragments, with the result last.
pub fn parse(json: &str) -> Result<Vec<Spec>> {
    let document: Document<Value> = serde_json::from_str(json)
        .map_err(|cause| Code::Syntax.error(format!("the plan is malformed: {cause}")))?;
    if document.fragments.len() > FRAGMENTS_MAX {
        return Err(Code::TooComplex.error(format!("a plan may have at most {FRAGMENTS_MAX} fragments")));
    }
    let mut specs = Vec::new();
    let mut ids = HashSet::new();
    for (position, value) in document.fragments.iter().enumerate() {
        let spec = Spec::deserialize(value).map_err(|cause| match value["id"].as_str() {
            Some(id) => blame(id, Code::Syntax.error(cause.to_string())),
            None => Code::Syntax.error(format!("fragment number {}: {cause}", position + 1)),
        })?;
        if spec.id.is_empty() {
            return Err(refusal(format!("fragment number {} has an empty id", position + 1)));
        }
        if !ids.insert(spec.id.to_lowercase()) {
            return Err(blame(&spec.id, refusal("another fragment has this id")));
        }
        specs.push(spec);
    }
    specs.sort_by_key(Spec::is_result);
    match &specs[..] {
        [.., first, second] if first.is_result() => Err(refusal(format!(
            r#"fragments "{}" and "{}" both have the output "result", which exactly one must have"#,
            first.id, second.id
        ))),
        [.., last] if last.is_result() => Ok(specs),
        _ => Err(refusal(r#"no fragment has the output "result", which exactly one must have"#)),
    }
}

impl Document<Spec> {
    pub fn of(fragments: Vec<Spec>) -> Self {
        Document { _schema: None, fragments }
    }
}

impl Spec {
    pub fn is_result(&self) -> bool {
        self.output == OutputSpec::Whole(Whole::Result)
    }
}

/// Finds a name as it is written, or else in another case, since SQL folds names and JSON does not.
pub fn find<'a>(name: &str, among: impl Iterator<Item = &'a str> + Clone) -> Option<usize> {
    let position = |is_same: fn(&str, &str) -> bool| among.clone().position(|other| is_same(other, name));
    position(str::eq).or_else(|| position(str::eq_ignore_ascii_case))
}

pub fn refusal(message: impl Into<String>) -> Error {
    Code::InvalidStatement.error(message)
}

pub fn blame(id: &str, cause: Error) -> Error {
    cause.at(format_args!("fragment \"{id}\""))
}
