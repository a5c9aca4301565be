//! Who may log in: the users of this coordinator's own file, and the catalog's roles.
//!
//! Those of the file are admins, or may read everything. Its admins can log in while the catalog is out of reach.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use berth_catalog::{Catalog, Principal};
use berth_coordinator::Viewer;
use berth_types::{Code, Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::audit;
use crate::guesses::{Guesses, Turn};
use crate::passwords::Verifier;
use crate::providers::{self, Providers, is_provided};
use crate::seats::Seats;

const TOKEN_LIFE: Duration = Duration::from_secs(24 * 3600);
/// A provider cannot say that it has locked a user out.
const PROVIDED_TOKEN_LIFE: Duration = Duration::from_secs(3600);
/// For each user.
const REVOKED_TOKENS_MAX: usize = 1024;
/// So that guessers get no more of the cores.
const DERIVATIONS_AT_ONCE: usize = 2;
/// Addresses share them by a hash.
const QUEUES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    /// Or its verifier.
    pub password: String,
    pub role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Admin,
    /// Runs queries on any table, and sees and cancels only its own.
    ReadOnly,
    /// Does what its role in the catalog has been granted. In the file, that is nothing.
    Granted,
}

/// A user who has logged in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Login {
    pub name: Arc<str>,
    pub role: Role,
    /// None for a user of the file.
    pub principal: Option<Principal>,
}

impl Role {
    pub(crate) fn of(is_admin: bool) -> Role {
        if is_admin { Role::Admin } else { Role::Granted }
    }
}

impl Login {
    /// Whose queries this user sees. None is everybody's.
    pub fn viewer(&self) -> Option<Viewer<'_>> {
        (self.role != Role::Admin).then(|| self.own())
    }

    pub fn own(&self) -> Viewer<'_> {
        Viewer { name: &self.name, role: self.principal.as_ref().map(|principal| principal.id) }
    }
}

/// Holds no password.
pub struct Users {
    of_file: HashMap<String, Account>,
    catalog: Catalog,
    key: hmac::Key,
    started: Instant,
    guesses: Guesses,
    derivations: Semaphore,
    /// Only the first of an address waits for a derivation, so a flood from one delays the others by one.
    queues: Vec<Semaphore>,
    hasher: RandomState,
    /// By name, a tag of the password that last matched each verifier. HTTP sends the password with every request.
    matched: Mutex<HashMap<Arc<str>, (Verifier, hmac::Tag)>>,
    revoked: Mutex<HashMap<Arc<str>, Revoked>>,
    pub seats: Seats,
    pub providers: Providers,
    /// Each name and address asks the directory one at a time, so that its guesses are counted. They share these by a hash.
    binds: Vec<Semaphore>,
}

/// A name that is unknown gets a verifier too, so that the exchange does not tell which names exist.
#[derive(Clone)]
pub struct Account {
    pub login: Option<Login>,
    pub verifier: Verifier,
    /// A provider is to check the password, and nothing matches the verifier.
    pub is_provided: bool,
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
    pub fn new(users: &[User], catalog: Catalog, providers: Providers) -> Result<Users> {
        let mut all = Users {
            of_file: HashMap::new(),
            catalog,
            key: hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()),
            started: Instant::now(),
            guesses: Guesses::default(),
            derivations: Semaphore::new(DERIVATIONS_AT_ONCE),
            queues: Vec::from_iter((0..QUEUES).map(|_| Semaphore::new(1))),
            hasher: RandomState::new(),
            matched: Mutex::default(),
            revoked: Mutex::default(),
            seats: Seats::default(),
            providers,
            binds: Vec::from_iter((0..QUEUES).map(|_| Semaphore::new(1))),
        };
        for User { name, password, role } in users {
            let verifier = Verifier::salted(password, all.salt(name)).map_err(|error| error.at(name))?;
            let login = Some(Login { name: name.as_str().into(), role: *role, principal: None });
            if *role == Role::Granted
                || all.of_file.insert(name.clone(), Account { login, verifier, is_provided: false }).is_some()
            {
                return Err(Code::InvalidSetting
                    .error(format!("user {name} must be named once, as admin or read-only")));
            }
        }
        Ok(all)
    }

    pub fn of_file(&self) -> impl Iterator<Item = &Login> {
        self.of_file.values().flat_map(|account| &account.login)
    }

    pub fn is_in_file(&self, name: &str) -> bool {
        self.of_file.contains_key(name)
    }

    pub fn role_in_file(&self, name: &str) -> Option<Role> {
        Some(self.of_file.get(name)?.login.as_ref()?.role)
    }

    /// Where the file has no users at all, anybody is an admin.
    pub fn trusted(&self, name: &str) -> Option<Login> {
        self.of_file.is_empty().then(|| Login { name: name.into(), role: Role::Admin, principal: None })
    }

    /// As of now.
    pub async fn account(&self, name: &str) -> Result<Account> {
        if let Some(account) = self.of_file.get(name) {
            return Ok(account.clone());
        }
        let snapshot = self.catalog.sync_unless_cut_off().await?;
        let is_valid = |until_us| chrono::Utc::now().timestamp_micros() < until_us;
        let role = snapshot.access.roles.get(name);
        let verifier = role.filter(|role| !is_provided(role)).and_then(|role| role.verifier.as_ref());
        let is_provided = !self.providers.is_empty() && role.is_none_or(is_provided);
        let role = role.filter(|it| it.can_login && it.valid_until_us.is_none_or(is_valid));
        let login = role.filter(|_| is_provided || verifier.is_some()).map(|role| {
            let principal = Principal { name: name.into(), id: role.id, set_by: None };
            Login { name: name.into(), role: Role::of(role.is_admin), principal: Some(principal) }
        });
        let verifier = match verifier.filter(|_| login.is_some()) {
            Some(verifier) => Verifier::of(verifier)?,
            None => Verifier::unmatchable(self.salt(name)),
        };
        Ok(Account { login, verifier, is_provided })
    }

    /// Runs `check` when it is the client's turn. None from it is a wrong password.
    pub async fn attempt<T>(
        &self,
        name: &str,
        client: IpAddr,
        check: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<T> {
        let turn = self.turn(name, client).await?;
        self.noted(turn, name, client, check()?)
    }

    pub async fn check_password(&self, name: &str, password: &str, client: IpAddr) -> Result<Login> {
        let Account { login, verifier, is_provided } = self.account(name).await?;
        if is_provided {
            return self.check_provided(Some(name), password, client).await;
        }
        let message = format!("password\0{password}");
        let matched =
            self.matched.lock().get(name).filter(|(known, _)| *known == verifier).map(|(_, tag)| *tag);
        if let Some(tag) = matched {
            let check =
                || Ok(login.filter(|_| hmac::verify(&self.key, message.as_bytes(), tag.as_ref()).is_ok()));
            return self.attempt(name, client, check).await;
        }
        // The turn is taken with the permit, so that it counts the failures of all who came before.
        let queue = &self.queues[self.hasher.hash_one(client) as usize % QUEUES];
        let acquire = async || (queue.acquire().await, self.derivations.acquire().await);
        let mut permit = acquire().await;
        let turn = match self.guesses.free_turn(name, client) {
            Some(turn) => turn,
            None => {
                drop(permit);
                let turn = self.turn(name, client).await?;
                permit = acquire().await;
                turn
            }
        };
        let (derived, password) = (verifier.clone(), password.to_owned());
        let is_right = spawn_blocking(move || derived.matches(&password)).await.map_err(Error::internal)?;
        let login = self.noted(turn, name, client, login.filter(|_| is_right))?;
        drop(permit);
        self.matched.lock().insert(login.name.clone(), (verifier, hmac::sign(&self.key, message.as_bytes())));
        Ok(login)
    }

    /// By a password for the directory, or a token of the issuer.
    pub async fn check_provided(&self, name: Option<&str>, secret: &str, client: IpAddr) -> Result<Login> {
        let check = async || -> Result<Option<Login>> {
            let Some(name) = Box::pin(self.providers.check(name, secret)).await? else { return Ok(None) };
            let account = self.account(&name).await?;
            Ok(account.login.filter(|_| account.is_provided))
        };
        let name = name.unwrap_or_default();
        // A token cannot be guessed.
        if self.providers.takes_as_token(secret) {
            return check().await?.ok_or_else(|| {
                audit::failed_login(name, client);
                Code::BadLogin.error("the token is not good, or its user may not log in")
            });
        }
        let first = self.binds[self.hasher.hash_one((name, client)) as usize % QUEUES].acquire();
        let slow = |_| Code::Unavailable.error("the identity provider is slow to check logins: try again");
        let _first = timeout(providers::WAIT_MAX, first).await.map_err(slow)?;
        let turn = self.turn(name, client).await?;
        self.noted(turn, name, client, check().await?)
    }

    async fn turn(&self, name: &str, client: IpAddr) -> Result<Turn> {
        self.guesses.turn(name, client).await.inspect_err(|_| audit::unchecked_login(name, client))
    }

    fn noted<T>(&self, turn: Turn, name: &str, client: IpAddr, outcome: Option<T>) -> Result<T> {
        outcome.ok_or_else(|| {
            self.guesses.note_failure(turn);
            audit::failed_login(name, client);
            refused(name)
        })
    }

    /// Stands in for the password, on this coordinator, until it expires or is revoked, or the password changes.
    pub async fn token(&self, login: &Login) -> Result<String> {
        let claim = format!("{}.{}", self.started.elapsed().as_nanos(), BASE64.encode(&*login.name));
        let signed = signed(&claim, &self.account(&login.name).await?);
        Ok(format!("{claim}.{}", BASE64.encode(hmac::sign(&self.key, signed.as_bytes()))))
    }

    pub async fn check_token(&self, token: &str, client: IpAddr) -> Result<Login> {
        let is_good = |(login, issued): &(Login, Duration)| {
            !self.revoked.lock().get(&login.name).is_some_and(|revoked| revoked.contains(*issued))
        };
        self.read_token(token).await?.filter(is_good).map(|(login, _)| login).ok_or_else(|| {
            audit::failed_login(&parts_of(token).map(|(_, _, name, _)| name).unwrap_or_default(), client);
            Code::BadLogin.error("the token is no longer good, or is another coordinator's: log in again")
        })
    }

    pub async fn revoke_token(&self, token: &str) -> Result<()> {
        if let Some((login, issued)) = self.read_token(token).await? {
            self.revoked.lock().entry(login.name).or_default().insert(issued);
        }
        Ok(())
    }

    /// Whose it is, and when it was issued, if it is one of ours and has not expired.
    async fn read_token(&self, token: &str) -> Result<Option<(Login, Duration)>> {
        let Some((claim, tag, name, issued)) = parts_of(token) else { return Ok(None) };
        let account = self.account(&name).await?;
        let is_ours = hmac::verify(&self.key, signed(claim, &account).as_bytes(), &tag).is_ok();
        let life = if account.is_provided { PROVIDED_TOKEN_LIFE } else { TOKEN_LIFE };
        Ok(account
            .login
            .filter(|_| is_ours && self.started.elapsed() < issued + life)
            .map(|login| (login, issued)))
    }

    fn salt(&self, name: &str) -> Vec<u8> {
        hmac::sign(&self.key, format!("salt\0{name}").as_bytes()).as_ref()[..16].to_vec()
    }
}

/// Its claim and the tag of that, and the name and time that it claims.
fn parts_of(token: &str) -> Option<(&str, Vec<u8>, String, Duration)> {
    let (claim, tag) = token.rsplit_once('.')?;
    let (issued_ns, name) = claim.split_once('.')?;
    let name = String::from_utf8(BASE64.decode(name).ok()?).ok()?;
    Some((claim, BASE64.decode(tag).ok()?, name, Duration::from_nanos(issued_ns.parse().ok()?)))
}

fn signed(claim: &str, account: &Account) -> String {
    let role = account.login.as_ref().and_then(|login| login.own().role);
    let verifier = (!account.is_provided).then(|| account.verifier.to_string());
    format!("token\0{claim}\0{role:?}\0{verifier:?}")
}

pub fn refused(name: &str) -> Error {
    Code::BadLogin.error(format!("password authentication failed for user \"{name}\""))
}
