//! What is kept of a password: a SCRAM-SHA-256 verifier (RFC 5802), with which nobody can log in.

use std::fmt;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use berth_types::{Code, Error, Result};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};

const PREFIX: &str = "SCRAM-SHA-256$";
/// A login over HTTP makes the coordinator do them all.
const ITERATIONS_MAX: usize = 100_000;

#[derive(Clone, PartialEq, Eq)]
pub struct Verifier {
    iterations: usize,
    salt: Vec<u8>,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

impl Verifier {
    /// As in PostgreSQL, a text that has the form of a verifier is one. Any other is a password.
    pub fn of(text: &str) -> Result<Verifier> {
        // Whoever had read the dump that it came from could log in with it.
        if text
            .strip_prefix("md5")
            .is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit()))
        {
            return Err(Code::Unsupported.error(
                "an MD5 hash of a password is not supported: give the password, or a SCRAM-SHA-256 verifier",
            ));
        }
        Verifier::salted(text, rand::random::<[u8; 16]>().to_vec())
    }

    /// `salt` is used only if `text` is a password.
    pub fn salted(text: &str, salt: Vec<u8>) -> Result<Verifier> {
        let invalid = |why| Code::InvalidSetting.error(format!("the password {why}"));
        match text.strip_prefix(PREFIX) {
            Some(rest) => parse(rest).ok_or_else(|| invalid("begins as a SCRAM verifier does, but is none")),
            None if text.is_empty() => Err(invalid("is empty")),
            None => Verifier::derive(text, salt, SCRAM_ITERATIONS),
        }
    }

    /// One that no password matches.
    pub fn unmatchable(salt: Vec<u8>) -> Verifier {
        let key = || rand::random::<[u8; 32]>().to_vec();
        Verifier { iterations: SCRAM_ITERATIONS, salt, stored_key: key(), server_key: key() }
    }

    pub fn is_written_in(text: &str) -> bool {
        text.starts_with(PREFIX)
    }

    /// Takes a millisecond or two.
    pub fn matches(&self, password: &str) -> bool {
        Verifier::derive(password, self.salt.clone(), self.iterations)
            .is_ok_and(|derived| verify_slices_are_equal(&derived.stored_key, &self.stored_key).is_ok())
    }

    pub fn secret(self) -> ScramSecret {
        let Verifier { iterations, salt, stored_key, server_key } = self;
        ScramSecret::Verifier { salt, iterations, stored_key, server_key }
    }

    fn derive(password: &str, salt: Vec<u8>, iterations: usize) -> Result<Verifier> {
        let salted = gen_salted_password(password, &salt, iterations).map_err(Error::internal)?;
        match ScramSecret::verifier_from_salted_password(salt, salted, iterations) {
            ScramSecret::Verifier { salt, iterations, stored_key, server_key } => {
                Ok(Verifier { iterations, salt, stored_key, server_key })
            }
            _ => Err(Error::internal("a verifier was not derived")),
        }
    }
}

/// `ITERATIONS:SALT$STORED_KEY:SERVER_KEY`
fn parse(text: &str) -> Option<Verifier> {
    let [iterations, salt, stored_key, server_key] = Vec::from_iter(text.split([':', '$']))[..] else {
        return None;
    };
    let key = |text| BASE64.decode(text).ok().filter(|key| key.len() == 32);
    Some(Verifier {
        iterations: iterations.parse().ok().filter(|count| (1..=ITERATIONS_MAX).contains(count))?,
        salt: BASE64.decode(salt).ok()?,
        stored_key: key(stored_key)?,
        server_key: key(server_key)?,
    })
}

impl fmt::Display for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [salt, stored_key, server_key] =
            [&self.salt, &self.stored_key, &self.server_key].map(|it| BASE64.encode(it));
        write!(formatter, "{PREFIX}{}:{salt}${stored_key}:{server_key}", self.iterations)
    }
}
