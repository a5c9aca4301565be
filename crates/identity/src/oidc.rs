//! Checks a signed token against the keys that its issuer publishes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation, decode, decode_header};
use reqwest::{Client, Url, redirect};
use serde_json::Value;
use tokio::sync::{Mutex, RwLock};
use tokio::time::{Instant, sleep_until};

use crate::Person;

/// A key that the issuer has withdrawn is believed for so long at most.
const KEYS_LAST: Duration = Duration::from_secs(300);
/// Anybody can send a token with an unknown key, and must not flood the issuer by that.
const FETCH_EVERY_MIN: Duration = Duration::from_secs(1);
const DOCUMENT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone)]
pub struct IssuerConfig {
    /// Exactly as in its tokens.
    pub url: String,
    pub audience: String,
    pub name_claim: String,
    pub groups_claim: String,
}

pub struct Issuer {
    config: IssuerConfig,
    client: Client,
    keys: RwLock<Option<Arc<Keys>>>,
    /// Held while keys are fetched.
    next_fetch: Mutex<Instant>,
}

struct Keys {
    asked_at: Instant,
    keys: Vec<DecodingKey>,
}

/// Whether it has the form of one.
pub fn is_token(secret: &str) -> bool {
    decode_header(secret).is_ok()
}

impl Issuer {
    pub fn new(config: IssuerConfig) -> Result<Issuer> {
        safe_url(&config.url)?;
        let client = Client::builder().redirect(redirect::Policy::none()).build()?;
        Ok(Issuer { config, client, keys: RwLock::default(), next_fetch: Mutex::new(Instant::now()) })
    }

    pub async fn check(&self, token: &str) -> Result<Option<Person>> {
        let kept = self.keys.read().await.clone().filter(|keys| keys.asked_at.elapsed() < KEYS_LAST);
        let key = match kept.and_then(|keys| keys.signer_of(token)) {
            Some(key) => Some(key),
            None => self.newest_keys().await?.signer_of(token),
        };
        let person = key.context("no key of the issuer has signed it").and_then(|key| self.read(token, &key));
        Ok(person.inspect_err(|error| tracing::info!(%error, "a token was refused")).ok())
    }

    fn read(&self, token: &str, key: &DecodingKey) -> Result<Person> {
        let IssuerConfig { url, audience, name_claim, groups_claim } = &self.config;
        let mut validation = Validation::new_for_family(key.family());
        validation.set_issuer(&[url]);
        validation.set_audience(&[audience]);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        validation.validate_nbf = true;
        let claims = decode::<Value>(token, key, &validation)?.claims;
        // At many providers, users may enter any address.
        ensure!(name_claim != "email" || claims["email_verified"] == true, "its email is not verified");
        let name = claims[name_claim].as_str().with_context(|| format!("it has no {name_claim}"))?;
        let groups = &claims[groups_claim];
        let groups = groups.as_array().map_or(std::slice::from_ref(groups), Vec::as_slice);
        Ok(Person {
            name: name.to_owned(),
            groups: groups.iter().filter_map(Value::as_str).map(String::from).collect(),
        })
    }

    async fn newest_keys(&self) -> Result<Arc<Keys>> {
        let needed_at = Instant::now();
        let mut next_fetch = self.next_fetch.lock().await;
        if let Some(keys) = self.keys.read().await.clone().filter(|keys| keys.asked_at >= needed_at) {
            return Ok(keys);
        }
        sleep_until(*next_fetch).await;
        let asked_at = Instant::now();
        *next_fetch = asked_at + FETCH_EVERY_MIN;
        let issuer = self.config.url.trim_end_matches('/');
        let discovered = self.get(&format!("{issuer}/.well-known/openid-configuration")).await?;
        let set = self.get(discovered["jwks_uri"].as_str().context("the issuer names no jwks_uri")?).await?;
        let key = |jwk: &Value| DecodingKey::from_jwk(&serde_json::from_value::<Jwk>(jwk.clone()).ok()?).ok();
        let keys = set["keys"].as_array().into_iter().flatten().filter_map(key);
        // Whoever has read a shared secret could sign with it.
        let keys = keys.filter(|key| key.family() != AlgorithmFamily::Hmac).collect();
        Ok(self.keys.write().await.insert(Arc::new(Keys { asked_at, keys })).clone())
    }

    async fn get(&self, url: &str) -> Result<Value> {
        let (mut response, mut body) =
            (self.client.get(safe_url(url)?).send().await?.error_for_status()?, Vec::new());
        while let Some(chunk) = response.chunk().await? {
            body.extend(chunk);
            ensure!(body.len() <= DOCUMENT_BYTES_MAX, "{url} has over {DOCUMENT_BYTES_MAX} bytes");
        }
        serde_json::from_slice(&body).with_context(|| format!("{url} is not JSON"))
    }
}

impl Keys {
    /// By the signature alone, since neither a key nor a token need have an id.
    fn signer_of(&self, token: &str) -> Option<DecodingKey> {
        let has_signed = |key: &&DecodingKey| {
            let mut validation = Validation::new_for_family(key.family());
            validation.required_spec_claims.clear();
            (validation.validate_exp, validation.validate_aud) = (false, false);
            decode::<Value>(token, key, &validation).is_ok()
        };
        self.keys.iter().find(has_signed).cloned()
    }
}

fn safe_url(text: &str) -> Result<Url> {
    let url = Url::parse(text).with_context(|| format!("{text} is no URL"))?;
    ensure!(url.scheme() == "https" || crate::is_on_this_machine(&url), "{text} must begin with https://");
    Ok(url)
}
