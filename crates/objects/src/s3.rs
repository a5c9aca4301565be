//! Which S3 store is meant, and as whom. Backups and `berth load` read the `AWS_*` variables alike.
//!
//! A statement's options are never blended with a node's variables of the same [`Group`]. The library prefers some
//! spellings to others, so a blend could reach a store that the statement did not name.

use std::collections::BTreeMap;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, S3CopyIfNotExists};
use object_store::{Certificate, ClientConfigKey, ClientOptions, HeaderMap, RetryConfig};

use crate::AnyError;
use crate::retry::RETRY;
use crate::s3_copies::Signer;
use crate::s3_replies::CheckingConnector;

/// By the names of their variables, in lower case.
pub type Options = BTreeMap<String, String>;

/// Settings that make sense only together.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Group {
    /// Its address, and the keys to it.
    Store,
    Region,
    Encryption,
}

fn group(key: Key) -> Option<Group> {
    match key {
        Key::Endpoint | Key::S3Endpoint | Key::AccessKeyId | Key::SecretAccessKey | Key::Token => {
            Some(Group::Store)
        }
        Key::Region | Key::DefaultRegion => Some(Group::Region),
        Key::Encryption(_) => Some(Group::Encryption),
        _ => None,
    }
}

/// These belong to a store, though they name none.
fn says_how_to_address(key: Key) -> bool {
    matches!(
        key,
        Key::VirtualHostedStyleRequest | Key::S3Express | Key::UseDualstackEndpoint | Key::SkipSignature
    )
}

/// This process's.
fn variables() -> Options {
    let texts =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let set = texts.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty());
    set.map(|(name, value)| (name.to_ascii_lowercase(), value)).collect()
}

/// The variables of a command that its statement must carry. Proxies, timeouts and roles are each machine's own.
pub fn options_of_command() -> Result<Options, AnyError> {
    let mut options = variables();
    if options.contains_key("aws_profile") && !options.contains_key("aws_access_key_id") {
        return Err(
            "AWS_PROFILE is not read: set its keys, as `aws configure export-credentials --format env` \
                    prints them, or unset it"
                .into(),
        );
    }
    options.retain(|name, _| match name.parse() {
        Ok(Key::Checksum | Key::UnsignedPayload | Key::RequestPayer) => true,
        Ok(Key::Client(key)) => key == ClientConfigKey::AllowHttp,
        Ok(key) => group(key).is_some() || says_how_to_address(key),
        Err(_) => false,
    });
    Ok(options)
}

/// The bucket and the key of an address, if that is in S3.
pub fn split(address: &str) -> Option<(&str, &str)> {
    address.strip_prefix("s3://").map(|rest| rest.split_once('/').unwrap_or((rest, "")))
}

/// `options` override this process's variables. Without keys, the machine's role is used.
pub fn client(bucket: &str, options: &Options) -> Result<AmazonS3, AnyError> {
    client_among(&variables(), bucket, options)
}

/// For a copy in parts, whose upload would demand checksums that not every store computes. No bytes are sent.
pub(crate) fn client_without_checksums(bucket: &str, options: &Options) -> Result<AmazonS3, AnyError> {
    let (mut variables, mut options) = (variables(), options.clone());
    for settings in [&mut variables, &mut options] {
        settings.retain(|name, _| !matches!(name.parse(), Ok(Key::Checksum)));
    }
    client_among(&variables, bucket, &options)
}

fn client_among(variables: &Options, bucket: &str, options: &Options) -> Result<AmazonS3, AnyError> {
    let builder = builder_among(variables, bucket, options, ClientOptions::new())?.with_retry(RETRY);
    let client = builder.clone().build()?;
    if builder.get_config_value(&"aws_sse_customer_key_base64".parse()?).is_none() {
        return Ok(client);
    }
    let region = builder.get_config_value(&Key::Region).unwrap_or_else(|| "us-east-1".into());
    let signer = Signer { credentials: client.credentials().clone(), region };
    let builder = builder.with_credentials(signer.credentials.clone());
    Ok(builder.with_http_connector(CheckingConnector(Some(signer))).build()?)
}

/// A client that tries each request once. After a success, no earlier try can still be on its way.
pub fn client_without_retries(bucket: &str, options: &Options) -> Result<AmazonS3, AnyError> {
    Ok(without_retries(bucket, options, HeaderMap::new())?.build()?)
}

/// It sends `headers` with every request.
pub(crate) fn without_retries(
    bucket: &str,
    options: &Options,
    headers: HeaderMap,
) -> Result<AmazonS3Builder, AnyError> {
    let builder =
        builder_among(&variables(), bucket, options, ClientOptions::new().with_default_headers(headers))?;
    Ok(builder.with_retry(RetryConfig { max_retries: 0, ..RETRY }))
}

fn builder_among(
    variables: &Options,
    bucket: &str,
    options: &Options,
    mut client: ClientOptions,
) -> Result<AmazonS3Builder, AnyError> {
    if let Some(path) = variables.get("aws_ca_bundle") {
        let bundle = std::fs::read(path).map_err(|error| format!("cannot read AWS_CA_BUNDLE: {error}"))?;
        client = Certificate::from_pem_bundle(&bundle)?
            .into_iter()
            .fold(client, ClientOptions::with_root_certificate);
    }
    let given = options.iter().map(|(name, value)| Ok((name.parse()?, value)));
    let given = given.collect::<object_store::Result<Vec<(Key, _)>>>()?;
    let is_replaced = |key: Key| {
        let own = if says_how_to_address(key) { Some(Group::Store) } else { group(key) };
        own.is_some() && given.iter().any(|(other, _)| group(*other) == own)
    };
    let inherited = variables.iter().filter_map(|(name, value)| Some((name.parse().ok()?, value)));
    let settings = inherited.filter(|(key, _)| !is_replaced(*key)).chain(given.iter().copied());
    let builder = AmazonS3Builder::new()
        .with_client_options(client.with_allow_http(true).with_timeout_disabled())
        .with_http_connector(CheckingConnector(None))
        .with_copy_if_not_exists(S3CopyIfNotExists::Multipart);
    let builder = settings.fold(builder, |builder, (key, value)| builder.with_config(key, value));
    check_host(&builder, bucket)?;
    Ok(builder.with_bucket_name(bucket))
}

/// In the virtual-hosted style the library sends no bucket, so the endpoint alone decides which one is used.
fn check_host(builder: &AmazonS3Builder, bucket: &str) -> Result<(), AnyError> {
    let style = builder.get_config_value(&Key::VirtualHostedStyleRequest).unwrap_or_default();
    let is_virtual = ["1", "true", "on", "yes", "y"].iter().any(|yes| style.eq_ignore_ascii_case(yes));
    match builder.get_config_value(&Key::S3Endpoint).or_else(|| builder.get_config_value(&Key::Endpoint)) {
        Some(endpoint) if is_virtual && !endpoint.contains(&format!("://{bucket}.")) => Err(format!(
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the endpoint's host must begin with {bucket}."
        )
        .into()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: &str = "aws_endpoint_url_s3=http://127.0.0.1:1 aws_access_key_id=node aws_secret_access_key=node \
                        aws_session_token=node aws_region=north aws_server_side_encryption=aws:kms \
                        aws_sse_kms_key_id=node aws_proxy_url=http://127.0.0.1:3";

    fn options(pairs: &str) -> Options {
        let pairs = pairs.split_whitespace().filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
    }

    /// The node's variables that do not hold as they are.
    fn overridden_by(given: &str) -> String {
        let builder = builder_among(&options(NODE), "b", &options(given), ClientOptions::new()).unwrap();
        let mut node = options(NODE);
        node.retain(|name, value| builder.get_config_value(&name.parse().unwrap()).as_ref() != Some(value));
        Vec::from_iter(node.into_keys()).join(" ")
    }

    #[test]
    fn an_option_replaces_all_of_its_group_and_nothing_else() {
        let store = "aws_access_key_id aws_endpoint_url_s3 aws_secret_access_key aws_session_token";
        assert_eq!(overridden_by(""), "");
        assert_eq!(overridden_by("endpoint=http://127.0.0.1:2"), store);
        assert_eq!(overridden_by("aws_access_key_id=own aws_secret_access_key=own"), store);
        assert_eq!(overridden_by("aws_default_region=south"), "aws_region");
        assert_eq!(
            overridden_by("server_side_encryption=AES256"),
            "aws_server_side_encryption aws_sse_kms_key_id"
        );
    }

    #[test]
    fn a_virtual_host_must_be_that_of_the_bucket() {
        let given = options("endpoint=http://b.localhost:1 virtual_hosted_style_request=true");
        let is_taken = |bucket| builder_among(&Options::new(), bucket, &given, ClientOptions::new()).is_ok();
        assert_eq!(["b", "other"].map(is_taken), [true, false]);
    }
}
