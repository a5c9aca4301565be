//! Which share a query counts against: that of its resource group, or else its role's own.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use berth_binder::parse::skim::{self, Lexeme};
use berth_catalog::{Access, Edit};
use berth_protocol::coordinators::{QueryState, Wait};
use berth_scheduler::admission::{Cohort, Estimate, ResourceGroup};
use berth_sql::functions::text::quoting::identifier;
use berth_types::{DEFAULT_GROUP, Result, Share, ShareLimits};
use futures::poll;
use tokio::time::Instant;

use crate::admission::{Pass, Permit};
use crate::records::Live;
use crate::{Coordinator, Request, Source};

/// A row of `system.resource_groups`.
pub(crate) struct GroupRow {
    pub name: String,
    pub limits: ShareLimits,
    pub running: usize,
    pub waiting: usize,
}

impl Coordinator {
    pub fn resource_group_of(&self, user: &str) -> Option<Arc<str>> {
        self.group_name(&self.catalog.cached().access, user).map(Arc::from)
    }

    /// Fails unless a session could choose it.
    pub fn check_resource_group(&self, name: &str, edits: &[Edit]) -> Result<()> {
        match name {
            DEFAULT_GROUP => Ok(()),
            _ => self.group_share(&self.catalog.cached().as_edited(edits)?.access, name).map(drop),
        }
    }

    /// By its text, so that a query which is refused has not been planned.
    pub(crate) fn seems_a_tile(&self, request: &Request) -> bool {
        let text = request.source.text();
        (matches!(request.source, Source::Plan(_)) || may_read_tables(text))
            && (request.settings.page.is_some() || !self.lookups.has(text))
    }

    /// Waits at its share's gate. None if that has none.
    pub(crate) async fn approach(
        &self,
        live: &Live,
        request: &Request,
        refused_at: Instant,
    ) -> Result<Option<Pass>> {
        let access = self.catalog.cached().access.clone();
        let (group, share) = self
            .group_for(&access, request)
            .unwrap_or_else(|| (DEFAULT_GROUP, Share::of_role(&request.user)));
        // A group with a limit has one line over all coordinators.
        if share.limits.concurrency.is_some() {
            return Ok(None);
        }
        let by_time = || Cohort::at(UNIX_EPOCH.elapsed().unwrap_or_default());
        let cohort = request.settings.page.as_deref().map_or_else(by_time, Cohort::named);
        let mut passing = pin!(self.admission.approach(live.id.sequence, (group, share), cohort, refused_at));
        if let Poll::Ready(pass) = poll!(&mut passing) {
            return pass.map(Some);
        }
        live.record().state = QueryState::Queued;
        live.record().waited_for = Some(Wait::Overload);
        let pass = passing.await;
        let mut record = live.record();
        (record.state, record.queued_us) = (QueryState::Planning, live.elapsed_us());
        pass.map(Some)
    }

    /// Waits for admission. It has been `held_for` so long already.
    pub(crate) async fn enter(
        &self,
        live: &Live,
        request: &Request,
        estimate: Estimate,
        (held_for, refused_at): (Duration, Instant),
    ) -> Result<Permit> {
        let access = self.catalog.cached().access.clone();
        let group = self.group_for(&access, request);
        // A pool's `SELECT 1` must not wait for its group's jobs.
        let passes =
            estimate.is_trivial() && group.is_some_and(|(_, share)| share.limits.concurrency.is_some());
        let share =
            group.filter(|_| !passes).unwrap_or_else(|| (DEFAULT_GROUP, Share::of_role(&request.user)));
        // The queue lets a costly write wait on. It must be refused while it could still finish in time.
        let wait = share.1.limits.wait.unwrap_or(self.limits.admission.wait_max);
        let wait_max = if estimate.writes { (self.timeout(request) / 2).max(wait) } else { wait };
        let on_wait = |obstacle, waited| {
            let reason = &mut live.record().waited_for;
            if *reason != Some(Wait::Overload) || waited >= held_for {
                *reason = Some(obstacle);
            }
        };
        let waits = (wait_max, held_for);
        let mut permit =
            self.admission.enter(live.id.sequence, share, estimate, waits, refused_at, on_wait).await?;
        permit.has_passed_its_group = passes;
        Ok(permit)
    }

    pub(crate) fn timeout(&self, request: &Request) -> Duration {
        match request.settings.statement_timeout.unwrap_or_else(|| self.default_timeout(request)) {
            Duration::ZERO => self.limits.statement_timeout_max,
            asked => asked.min(self.limits.statement_timeout_max),
        }
    }

    /// For a session that has set none. A group's own wait comes on top, or a long one could never be used.
    fn default_timeout(&self, request: &Request) -> Duration {
        let wait = self.group_for(&self.catalog.cached().access, request).and_then(|(_, it)| it.limits.wait);
        match self.limits.statement_timeout {
            Duration::ZERO => Duration::ZERO,
            timeout => timeout + wait.unwrap_or_default(),
        }
    }

    pub(crate) fn group_rows(&self, access: &Access) -> Vec<GroupRow> {
        let of_settings =
            self.limits.admission.groups.iter().map(|group| (group.name.as_str(), share_of(group)));
        let row = |(name, Share { id, limits }): (&str, Share)| {
            let (running, waiting) = self.admission.running_and_waiting(id);
            GroupRow { name: name.to_owned(), limits, running, waiting }
        };
        let of_settings = of_settings.filter(|(name, _)| !access.resource_groups.contains_key(*name));
        access.group_shares().chain(of_settings).map(row).collect()
    }

    pub(crate) fn group_for<'a>(
        &'a self,
        access: &'a Access,
        request: &'a Request,
    ) -> Option<(&'a str, Share)> {
        let name =
            request.settings.resource_group.as_deref().or_else(|| self.group_name(access, &request.user))?;
        Some((name, self.group_share(access, name).ok()?))
    }

    fn group_name<'a>(&'a self, access: &'a Access, user: &str) -> Option<&'a str> {
        let has_user = |group: &&ResourceGroup| group.users.iter().any(|member| member == user);
        access
            .resource_group_of(user)
            .or_else(|| Some(&self.limits.admission.groups.iter().find(has_user)?.name))
    }

    fn group_share(&self, access: &Access, name: &str) -> Result<Share> {
        let of_settings = || self.limits.admission.groups.iter().find(|group| group.name == name);
        access.group_share(name).or_else(|missing| of_settings().map(share_of).ok_or(missing))
    }
}

/// A pool's `SELECT 1` must not fail, nor a loader's draw of defaults from a series.
fn may_read_tables(sql: &str) -> bool {
    // For each open bracket, whether it has a SELECT: `extract(day FROM x)` has none.
    let (mut selects, mut follows_from) = (vec![true], false);
    skim::lexemes(sql).any(|(lexeme, _)| {
        let is_relation = std::mem::take(&mut follows_from) && !lexeme.is_word("generate_series");
        match lexeme {
            Lexeme::Symbol(b'(') => selects.push(false),
            Lexeme::Symbol(b')') => _ = selects.pop(),
            _ if is_relation || lexeme.is_word("table") => return true,
            _ if lexeme.is_word("select") => selects.last_mut().into_iter().for_each(|it| *it = true),
            _ => follows_from = lexeme.is_word("from") && selects.last() == Some(&true),
        }
        false
    })
}

fn share_of(group: &ResourceGroup) -> Share {
    Share::of_group(&group.name, ShareLimits { weight: group.weight.get(), ..ShareLimits::DEFAULT })
}

impl GroupRow {
    pub fn sql(&self) -> String {
        let options = self.limits.each().map(|limit| limit.to_string()).join(", ");
        format!("CREATE RESOURCE GROUP {} WITH ({options})", identifier(&self.name))
    }
}

pub(crate) fn role_setting_sql(role: &str, name: &str, value: &str) -> String {
    let value = match name {
        // It is kept as a list of quoted names.
        "search_path" if value != "\"\"" => value.to_owned(),
        "search_path" => "''".to_owned(),
        _ => format!("'{}'", value.replace('\'', "''")),
    };
    format!("ALTER ROLE {} SET {name} TO {value}", identifier(role))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relation_after_from_may_be_a_table() {
        for sql in [
            "SELECT 1",
            "SELECT extract(day FROM now()), substring('abc' FROM 2)",
            "SELECT v, count(*) FROM (SELECT extract(day FROM now()) AS v FROM generate_series(1, 9)) d GROUP BY 1",
        ] {
            assert!(!may_read_tables(sql), "{sql}");
        }
        for sql in [
            "TABLE t",
            "select extract(day from d) from \"T\"",
            "SELECT (SELECT max(x) FROM t) FROM generate_series(1, 9)",
            "SELECT * FROM (SELECT * FROM s.t) u",
        ] {
            assert!(may_read_tables(sql), "{sql}");
        }
    }
}
