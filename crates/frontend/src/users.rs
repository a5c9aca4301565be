//! Who may log in, and what they may do.

use std::collections::HashMap;
use std::sync::Arc;

use aws_lc_rs::hmac;
use berth_plan::{Code, Error, Result};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, gen_salted_password};

#[derive(Clone)]
pub struct User {
    pub name: String,
    pub password: String,
    pub role: Role,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Admin,
    /// Runs queries, and sees and cancels only its own.
    ReadOnly,
}

/// A user who has logged in.
#[derive(Debug, Clone)]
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
}

struct Account {
    login: Login,
    salted_password: Vec<u8>,
}

impl Users {
    pub fn new(users: &[User]) -> Result<Users> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
        let mut all = Users { accounts: HashMap::new(), key };
        for User { name, password, role } in users {
            let salted_password = gen_salted_password(password, &all.salt(name), SCRAM_ITERATIONS);
            let account = Account {
                login: Login { name: name.as_str().into(), role: *role },
                salted_password: salted_password.map_err(Error::internal)?,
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

    fn salt(&self, name: &str) -> Vec<u8> {
        hmac::sign(&self.key, format!("salt\0{name}").as_bytes()).as_ref()[..16].to_vec()
    }
}

pub fn refused(name: &str) -> Error {
    Code::BadLogin.error(format!("password authentication failed for user \"{name}\""))
}
