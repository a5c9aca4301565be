//! What statements take and give. Many drivers ask before each run, so the answers are kept.

use std::sync::Arc;

use berth_planner::{Description, Options, Tables};
use berth_types::{Result, Table};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::Source;
use crate::planners::{Job, Planners};
use crate::plans::Key;

/// What an entry takes for itself, and for each column, beside its text.
const PART_BYTES: usize = 512;

pub struct Descriptions(Cache<Key, Arc<Kept>, ByBytes>);

struct Kept {
    description: Description,
    /// All that its planner was shown.
    tables: Vec<Arc<Table>>,
}

#[derive(Clone)]
struct ByBytes;

impl Descriptions {
    pub fn new(bytes: usize) -> Descriptions {
        Descriptions(Cache::with_weighter(1024, bytes as u64, ByBytes))
    }

    pub async fn get(
        &self,
        planners: &Planners,
        user: &str,
        (sql, options): (&str, &Options),
        tables: &Tables,
    ) -> Result<Description> {
        let job = Job::Describe { sql: sql.to_owned(), options: options.clone() };
        let (key, named) = (Key::new(&Source::sql(sql), options.clone()), job.may_name(tables));
        let tables = Vec::from_iter(named.values().map(|state| state.table.clone()));
        if let Some(kept) = self.0.get(&key).filter(|kept| kept.tables == tables) {
            return Ok(kept.description.clone());
        }
        let description: Description = planners.run(user, &job, &named).await?.decode()?;
        self.0.insert(key, Arc::new(Kept { description: description.clone(), tables }));
        Ok(description)
    }
}

impl Weighter<Key, Arc<Kept>> for ByBytes {
    fn weight(&self, key: &Key, kept: &Arc<Kept>) -> u64 {
        let Description { parameters, schema, .. } = &kept.description;
        (key.bytes() + size_of_val(&parameters[..]) + PART_BYTES * (1 + schema.fields().len())) as u64
    }
}
