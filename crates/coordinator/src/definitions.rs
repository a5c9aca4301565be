//! The SQL of plain views, defaults and policies, which only planner processes read and print.

use std::sync::Arc;

use berth_catalog::Snapshot;
use berth_planner::{Description, Standalone, Tables};
use berth_sql::literals::Zone;
use berth_types::{Code, Column, Error, PlainView, PolicyCondition, Result, Table};

use crate::planners::Job;
use crate::{Coordinator, Settings};

impl Coordinator {
    /// Checks that `sql` can be a plain view, in the place of any that is `replaced`. Gives the view, and its columns.
    pub async fn define_plain_view(
        &self,
        user: &str,
        (sql, replaced): (&str, Option<Arc<Table>>),
        settings: &Settings,
        snapshot: &Snapshot,
    ) -> Result<(PlainView, Description)> {
        let options = settings.planner.clone();
        let describe = Job::Describe { sql: sql.to_owned(), options: options.clone() };
        let description = self.planners.run(user, &describe, &snapshot.tables).await?.decode()?;
        let define = Job::DefinePlainView { sql: sql.into(), replaced, options };
        Ok((self.planners.run(user, &define, &snapshot.tables).await?.decode()?, description))
    }

    /// Checks a new condition of a policy on `table`, and gives what the catalog is to keep.
    pub async fn define_policy(
        &self,
        user: &str,
        (table, sql): (&Table, &str),
        settings: &Settings,
        tables: &Tables,
    ) -> Result<PolicyCondition> {
        let (key, options) = (table.name.clone(), settings.planner.clone());
        let job = Job::DefinePolicy { key, sql: sql.into(), stored: None, options };
        self.planners
            .run(user, &job, tables)
            .await?
            .decode()
            .map_err(|error| Error { position: None, ..error })
    }

    /// A condition of a policy on the table with this key, by the names that things have now. One that lacks something
    /// stays as it is.
    pub async fn reprinted_policy(
        &self,
        user: &str,
        key: &str,
        condition: &Arc<PolicyCondition>,
        tables: &Tables,
    ) -> Result<Arc<PolicyCondition>> {
        let (key, stored) = (key.to_owned(), Some(condition.clone()));
        let job = Job::DefinePolicy { key, sql: "".into(), stored, options: Default::default() };
        match self.planners.run(user, &job, tables).await?.decode() {
            Err(lack) if lack.code == Code::DependentObjects => Ok(condition.clone()),
            printed => printed,
        }
    }

    /// Checks a column's new default, and gives the text that the catalog is to keep.
    pub async fn define_default(&self, user: &str, column: &Column, settings: &Settings) -> Result<String> {
        let options = settings.planner.clone();
        let job = Job::DefineDefault { column: column.clone(), options };
        self.planners.run(user, &job, &Tables::new()).await?.decode()
    }

    /// One of `tables`, with its query and its defaults printed anew. The inner error says why this build cannot read
    /// them, which must not fail a dump, a restore or an upgrade of all the rest. `zone` is for instants without an offset.
    pub async fn reprinted(
        &self,
        user: &str,
        table: &Table,
        tables: &Tables,
        zone: Zone,
    ) -> Result<Result<Table>> {
        let job =
            Job::Reprint { key: table.name.clone(), sql: table.view_sql().unwrap_or_default().into(), zone };
        match self.planners.run(user, &job, tables).await.and_then(|reply| reply.decode()) {
            Err(error) if matches!(error.code, Code::Busy | Code::Unavailable) => Err(error),
            outcome => Ok(outcome),
        }
    }

    /// Fails unless each of `texts` is an expression that may stand in `place`. Says which are volatile.
    pub async fn check_standalone(
        &self,
        user: &str,
        texts: Vec<String>,
        place: Standalone,
    ) -> Result<Vec<bool>> {
        if texts.is_empty() {
            return Ok(Vec::new());
        }
        self.planners.run(user, &Job::CheckStandalone { texts, place }, &Tables::new()).await?.decode()
    }
}
