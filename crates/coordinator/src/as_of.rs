//! Which snapshot a name or a time means.

use std::sync::{Arc, OnceLock};

use berth_catalog::{SavedVersion, Snapshot};
use berth_sql::literals::{Zone, timestamptz};
use berth_types::{Code, Result};

pub const AS_OF: &str = "berth.as_of";

/// Once it has been found it stays the same, so that no session moves to another version unawares.
#[derive(Debug, Clone)]
pub struct AsOf {
    pub text: Arc<str>,
    found: Arc<OnceLock<SavedVersion>>,
}

impl AsOf {
    pub fn new(text: &str) -> AsOf {
        AsOf { text: text.into(), found: Arc::default() }
    }

    pub fn find(&self, snapshot: &Snapshot, zone: &Zone) -> Result<&SavedVersion> {
        if let Some(found) = self.found.get() {
            return Ok(found);
        }
        let (text, all) = (&*self.text, snapshot.saved_versions());
        let missing = |what| {
            Code::UndefinedObject.error(format!("{what}: system.snapshots lists those that there are"))
        };
        let saved = match (all.iter().find(|saved| saved.name == text), timestamptz(text, zone)) {
            (Some(named), _) => named,
            (None, Ok(unix_us)) => {
                let newest = all.iter().rfind(|saved| saved.unix_us <= unix_us);
                newest.ok_or_else(|| missing(format!("no snapshot is as old as {text}")))?
            }
            (None, Err(_)) => return Err(missing(format!("snapshot \"{text}\" does not exist"))),
        };
        Ok(self.found.get_or_init(|| saved.clone()))
    }
}
