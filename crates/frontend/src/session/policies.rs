//! The statements about row-level security. Only a table's owner may run them.

use std::sync::Arc;

use berth_catalog::{AccessEdit, EVERYONE, Snapshot, check_name_size};
use berth_coordinator::Source;
use berth_sql::functions::text::quoting::quoted_identifier;
use berth_types::{Code, Command, Policy, PolicyCondition, RelationKind, Result, Table};

use super::Session;
use crate::sql::{Clauses, PolicyChange, PolicyStatement};

/// It is bound again for each plan that reads its table.
const CONDITION_BYTES_MAX: usize = 64 << 10;

impl PolicyStatement {
    pub fn tag(&self) -> &'static str {
        match self.change {
            PolicyChange::Create { .. } => "CREATE POLICY",
            PolicyChange::Alter { .. } | PolicyChange::Rename { .. } => "ALTER POLICY",
            PolicyChange::Drop { .. } => "DROP POLICY",
            PolicyChange::Switch { .. } => "ALTER TABLE",
        }
    }
}

impl Session {
    pub(super) async fn policy_edits(
        &mut self,
        statement: &PolicyStatement,
        snapshot: &Snapshot,
    ) -> Result<Vec<AccessEdit>> {
        match self.edits_of_policies(statement, snapshot).await {
            Err(absent)
                if statement.if_exists
                    && matches!(absent.code, Code::UndefinedTable | Code::UndefinedObject) =>
            {
                self.notices.push(format!("{absent}, skipping"));
                Ok(Vec::new())
            }
            edits => edits,
        }
    }

    async fn edits_of_policies(
        &self,
        statement: &PolicyStatement,
        snapshot: &Snapshot,
    ) -> Result<Vec<AccessEdit>> {
        let table = &*self.relation_named(snapshot, &statement.table, Some(RelationKind::Table))?;
        self.check(snapshot, |rights| rights.check_owner(table))?;
        table.check_writable()?;
        let find =
            |name: &str| snapshot.access.table(table.id).row_security.as_ref()?.policies.get(name).cloned();
        let about =
            |name: &str, news: &str| format!("policy \"{name}\" for table \"{}\" {news}", table.local_name());
        let existing =
            |name: &str| find(name).ok_or_else(|| Code::UndefinedObject.error(about(name, "does not exist")));
        let check_free = |name: &str| match find(name) {
            Some(_) => Err(Code::DuplicateObject.error(about(name, "already exists"))),
            None => check_name_size(name),
        };
        let edit = |name: &str, policy| AccessEdit::Policy { table: table.id, name: name.to_owned(), policy };
        let (name, before, clauses) = match statement.change {
            PolicyChange::Create { ref name, command, is_permissive, ref clauses } => {
                check_free(name)?;
                let roles = [EVERYONE.to_owned()].into();
                (name, Policy { command, is_permissive, roles, using: None, check: None }, clauses)
            }
            PolicyChange::Alter { ref name, ref clauses } => (name, existing(name)?, clauses),
            PolicyChange::Rename { ref name, ref to } => {
                check_free(to)?;
                return Ok(vec![edit(name, None), edit(to, Some(existing(name)?))]);
            }
            PolicyChange::Drop { ref name } => return existing(name).map(|_| vec![edit(name, None)]),
            PolicyChange::Switch { is_enabled, is_forced } => {
                return Ok(vec![AccessEdit::RowSecurity { table: table.id, is_enabled, is_forced }]);
            }
        };
        Ok(vec![edit(name, Some(self.with_clauses(before, clauses, table, snapshot).await?))])
    }

    async fn with_clauses(
        &self,
        mut policy: Policy,
        clauses: &Clauses,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<Policy> {
        match policy.command {
            Some(Command::Select | Command::Delete) if clauses.check.is_some() => {
                return Err(Code::Syntax.error("WITH CHECK cannot be applied to SELECT or DELETE"));
            }
            Some(Command::Insert) if clauses.using.is_some() => {
                return Err(Code::Syntax.error("only WITH CHECK expression allowed for INSERT"));
            }
            _ => {}
        }
        if let Some(roles) = &clauses.roles {
            policy.roles = roles.iter().map(|role| self.role_meant_by(role).to_owned()).collect();
            if let Some(user) = policy.roles.iter().find(|role| self.frontend.users.is_in_file(role)) {
                return Err(
                    Code::Unsupported.error(format!("no policy binds \"{user}\", who is in users.toml"))
                );
            }
        }
        for (sql, condition) in [(&clauses.using, &mut policy.using), (&clauses.check, &mut policy.check)] {
            if let Some(sql) = sql {
                *condition = Some(Arc::new(self.policy_condition(sql, table, snapshot).await?));
            }
        }
        Ok(policy)
    }

    async fn policy_condition(
        &self,
        sql: &str,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<PolicyCondition> {
        if sql.len() > CONDITION_BYTES_MAX {
            return Err(Code::TooComplex.error("a policy's condition may have 64 KiB"));
        }
        let (coordinator, settings) =
            (&self.frontend.coordinator, &self.settings.query.clone().at(self.transaction.times));
        let defined =
            coordinator.define_policy(&self.user.name, (table, sql), settings, &snapshot.tables).await;
        let name = berth_binder::print::name_of(table);
        let [schema, own] = [&name.schema.unwrap_or_default(), &name.table].map(|it| quoted_identifier(it));
        let as_query = Source::sql(&format!("SELECT 1 FROM {schema}.{own} WHERE ({sql})"));
        let condition = self.concealing(defined, as_query, settings, None).await?;
        self.check(snapshot, |rights| rights.check_plain_sources(&condition.sources, snapshot))?;
        if !table.is_temporary()
            && condition.source_keys().any(|key| snapshot.tables[key].table.is_temporary())
        {
            return Err(Code::Unsupported.error("a policy of a lasting table must not read a temporary one"));
        }
        // Through a view it would read every user's rows there.
        if let Some(key) = condition.source_keys().find(|key| snapshot.tables[*key].table.is_system()) {
            return Err(Code::Unsupported.error(format!("a policy that reads {key} is not supported")));
        }
        Ok(condition)
    }
}
