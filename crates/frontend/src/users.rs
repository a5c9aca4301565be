//! Who may log in, and what they may do.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};
use serde::{Deserialize, Serialize};

const TOKEN_LIFE: Duration = Duration::from_secs(24 * 3600);
/// For each user.
const REVOKED_TOKENS_MAX: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    pub password: String,
    pub role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Admin,
    /// Runs queries, and sees and cancels only its own.
    ReadOnly,
}

/// A user who has logged in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Login {
    pub name: Arc<str>,
    pub role: Role,
}

impl Login {
    /// Whose queries this user sees. None is everybody's.
    pub fn viewer(&self) -> Option<&str> {
        (self.role != Role::Admin).then_some(&self.name)
    }
}

/// Holds no password. Keys are derived once, since each derivation is 4,096 rounds of HMAC.
pub struct Users {
    accounts: HashMap<String, Account>,
    key: hmac::Key,
    started: Instant,
}

struct Account {
    login: Login,
    salted_password: Vec<u8>,
    password_tag: hmac::Tag,
    revoked: Mutex<Revoked>,
}

/// Tokens, by when they were issued. The oldest is forgotten by revoking all up to it.
#[derive(Default)]
struct Revoked {
    all_up_to: Option<Duration>,
    later: BTreeSet<Duration>,
}

impl Revoked {
    fn contains(&self, issued: Duration) -> bool {
        Some(issued) <= self.all_up_to || self.later.contains(&issued)
    }

    fn insert(&mut self, issued: Duration) {
        self.later.insert(issued);
        if self.later.len() > REVOKED_TOKENS_MAX {
            self.all_up_to = self.all_up_to.max(self.later.pop_first());
        }
    }
}

impl Users {
    pub fn new(users: &[User]) -> Result<Users> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
        let mut all = Users { accounts: HashMap::new(), key, started: Instant::now() };
        for User { name, password, role } in users {
            let salted_password = gen_salted_password(password, &all.salt(name), SCRAM_ITERATIONS);
            let account = Account {
                login: Login { name: name.as_str().into(), role: *role },
                salted_password: salted_password.map_err(Error::internal)?,
                password_tag: hmac::sign(&all.key, format!("password\0{password}").as_bytes()),
                revoked: Mutex::default(),
            };
            if password.is_empty() || all.accounts.insert(name.clone(), account).is_some() {
                return Err(
                    Code::InvalidSetting.error(format!("user {name} must be named once, with a password"))
                );
            }
        }
        Ok(all)
    }

    pub fn all(&self) -> impl Iterator<Item = &Login> {
        self.accounts.values().map(|account| &account.login)
    }

    /// Where there are no users at all, anybody is an admin.
    pub fn trusted(&self, name: &str) -> Option<Login> {
        self.accounts.is_empty().then(|| Login { name: name.into(), role: Role::Admin })
    }

    /// An unknown name gets a secret that nobody has, so that the exchange does not tell which names exist.
    pub fn scram_secret(&self, name: &str) -> (ScramSecret, Option<Login>) {
        let account = self.accounts.get(name);
        let salted = account
            .map_or_else(|| rand::random::<[u8; 32]>().to_vec(), |known| known.salted_password.clone());
        let secret = ScramSecret::verifier_from_salted_password(self.salt(name), salted, SCRAM_ITERATIONS);
        (secret, account.map(|account| account.login.clone()))
    }

    pub fn check_password(&self, name: &str, password: &str) -> Result<Login> {
        let account = self.accounts.get(name);
        let tag = account.map_or(&[][..], |account| account.password_tag.as_ref());
        let matches = hmac::verify(&self.key, format!("password\0{password}").as_bytes(), tag).is_ok();
        account.filter(|_| matches).map(|account| account.login.clone()).ok_or_else(|| refused(name))
    }

    /// Stands in for the password, on this coordinator, until it expires or is revoked.
    pub fn token(&self, login: &Login) -> String {
        let claim = format!("{}.{}", self.started.elapsed().as_nanos(), BASE64.encode(&*login.name));
        format!("{claim}.{}", BASE64.encode(hmac::sign(&self.key, format!("token\0{claim}").as_bytes())))
    }

    pub fn check_token(&self, token: &str) -> Result<Login> {
        let is_good = |(account, issued): &(&Account, Duration)| {
            self.started.elapsed() < *issued + TOKEN_LIFE && !account.revoked.lock().contains(*issued)
        };
        self.read_token(token).filter(is_good).map(|(account, _)| account.login.clone()).ok_or_else(|| {
            Code::BadLogin.error("the token is no longer good, or is another coordinator's: log in again")
        })
    }

    pub fn revoke_token(&self, token: &str) {
        if let Some((account, issued)) = self.read_token(token) {
            account.revoked.lock().insert(issued);
        }
    }

    /// Whose it is, and when it was issued, if it is one of ours.
    fn read_token(&self, token: &str) -> Option<(&Account, Duration)> {
        let (claim, tag) = token.rsplit_once('.')?;
        hmac::verify(&self.key, format!("token\0{claim}").as_bytes(), &BASE64.decode(tag).ok()?).ok()?;
        let (issued_ns, name) = claim.split_once('.')?;
        let account = self.accounts.get(&String::from_utf8(BASE64.decode(name).ok()?).ok()?)?;
        Some((account, Duration::from_nanos(issued_ns.parse().ok()?)))
    }

    fn salt(&self, name: &str) -> Vec<u8> {
        hmac::sign(&self.key, format!("salt\0{name}").as_bytes()).as_ref()[..16].to_vec()
    }
}

pub fn refused(name: &str) -> Error {
    Code::BadLogin.error(format!("password authentication failed for user \"{name}\""))
}
