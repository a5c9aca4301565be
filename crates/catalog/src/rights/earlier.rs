//! The rights by which an old transaction or a snapshot is read.
//!
//! A right may have been given just because the rows, the column or the view that it would have opened had gone. So the
//! *earlier form* of a table or a view, which is one that has changed since, is read under the rights of then and of
//! today, both. If either is unknown, only admins read it.

use std::collections::BTreeSet;
use std::sync::Arc;

use berth_types::{Code, PUBLIC, Result, RowSecurity, TEMPORARY, Table, TableId};

use crate::access::Earlier;
use crate::ddl::REPLACED_IDS_MAX;
use crate::snapshot::Retained;
use crate::{Access, Acl, Principal, Role, Snapshot};

impl Snapshot {
    /// This version, to check a query of the `older` one by.
    pub fn with_grants_for(self: Arc<Self>, older: &Snapshot) -> Arc<Snapshot> {
        match older.saved.read_as_of {
            Some(number) => self.with_grants_for_saved(older, number),
            None => self.with_grants_for_transaction(older),
        }
    }

    fn with_grants_for_saved(&self, older: &Snapshot, number: u64) -> Arc<Snapshot> {
        let is_kept = self.saved.versions.iter().any(|saved| saved.number == number);
        let is_earlier =
            |table: &&Table| !is_kept || self.unchanged_from(table.id) > number || !self.has_unchanged(table);
        let forms =
            older.tables.values().map(|state| &*state.table).filter(is_earlier).map(|it| it.id).collect();
        let access = Arc::new(self.saved.rights.at(number, &self.access).unwrap_or_default());
        self.with_grants_as_of(older).beside(Snapshot { access, ..older.clone() }, forms, BTreeSet::new())
    }

    fn with_grants_for_transaction(self: Arc<Self>, older: &Snapshot) -> Arc<Snapshot> {
        // Then the rights of then are those of today.
        if Arc::ptr_eq(&self.access, &older.access) {
            return self;
        }
        let (mut granting, mut forms, mut untraced) =
            (Snapshot::clone(&self), BTreeSet::new(), BTreeSet::new());
        for state in self.tables_changed_since(older).into_iter().filter_map(|id| older.visible_table(id)) {
            let table = &*state.table;
            if !self.has_unchanged(table) || self.retained[&table.id].written_at > older.version {
                let acl = self.traced_acl(table, older.access.table(table.id));
                forms.insert(table.id);
                untraced.extend(acl.is_none().then_some(table.id));
                granting.set_acl(table.id, acl.cloned().unwrap_or_default());
            }
        }
        if self.may_have_edited_by_later_rights(older) {
            untraced.extend(&forms);
        }
        granting.beside(older.clone(), forms, untraced)
    }

    /// A transaction's edits are laid over its old version too, so its views, grants and policies would pass for those of
    /// then. They take ownership, which a role can come by only in these ways.
    fn may_have_edited_by_later_rights(&self, older: &Snapshot) -> bool {
        let (Some(then), Some(now)) = (&older.unedited_access, &self.unedited_access) else { return false };
        let is_given = |then: &Acl, now: &Acl| now.owner.is_some() && now.owner != then.owner;
        let has_joined = |(name, then): (&String, &Role)| {
            now.roles.get(name).is_some_and(|now| !now.member_of.is_subset(&then.member_of))
        };
        let mut tables = older.retained.keys().filter(|id| !older.drafts.contains_key(*id));
        let mut schemas = older.schemas.keys().map(String::as_str).chain([PUBLIC]);
        then.roles.iter().any(has_joined)
            || tables.any(|id| is_given(then.table(*id), now.table(*id)))
            || schemas
                .any(|name| !name.starts_with(TEMPORARY) && is_given(then.schema(name), now.schema(name)))
    }

    /// Today's rights on a table of an older version. GRANT and REVOKE reach one that has been truncated since only
    /// under its newest id.
    fn traced_acl(&self, table: &Table, then: &Acl) -> Option<&Acl> {
        let (id, own) = (table.id, self.access.table(table.id));
        if self.table(id).is_some() || self.is_recycled(id) {
            return Some(own);
        }
        let mut later = self.retained.range(id..).rev();
        let may_have_forgotten = |(successor, it): (&TableId, &Arc<Retained>)| {
            it.replaces.get(REPLACED_IDS_MAX - 1).is_some_and(|oldest| *oldest > id)
                && self
                    .retained_table(*successor)
                    .is_some_and(|it| it.table.group == table.group || it.table.name == table.name)
        };
        let successor = later.clone().find(|(_, it)| it.replaces.contains(&id));
        // It would read with the admins' rights.
        let is_orphan = table.sources().next().is_some() && then.owner.is_some() && own.owner.is_none();
        (!is_orphan && !later.any(may_have_forgotten))
            .then(|| successor.map_or(own, |(id, _)| self.access.table(*id)))
    }

    fn beside(
        mut self,
        then: Snapshot,
        forms: BTreeSet<TableId>,
        untraced: BTreeSet<TableId>,
    ) -> Arc<Snapshot> {
        if !forms.is_empty() {
            let saved = then.saved.versions.iter().find(|it| Some(it.number) == then.saved.read_as_of);
            let (snapshot, related) = (saved.map(|it| it.name.clone()), then.related_to(&forms));
            Arc::make_mut(&mut self.access).earlier = Some(Arc::new(Earlier {
                access: then.access,
                tables: then.tables,
                snapshot,
                forms,
                related,
                untraced,
            }));
        }
        Arc::new(self)
    }

    /// It is not left to each statement's own tables, since a plan is made with the rules of all that it may name.
    fn related_to(&self, forms: &BTreeSet<TableId>) -> BTreeSet<TableId> {
        let id_of = |key: &str| Some(self.tables.get(key)?.table.id);
        let views = self.tables.values().map(|state| &state.table);
        let reads =
            Vec::from_iter(views.flat_map(|view| view.sources().filter_map(id_of).map(|it| (it, view.id))));
        let (reads, mut related, mut open) =
            (BTreeSet::from_iter(reads), BTreeSet::new(), Vec::from_iter(forms.clone()));
        while let Some(id) = open.pop() {
            if related.insert(id) {
                open.extend(reads.range((id, TableId(0))..=(id, TableId(u32::MAX))).map(|(_, view)| *view));
            }
        }
        open.extend(&related);
        while let Some(id) = open.pop() {
            let of_view = self.visible_table(id).into_iter().flat_map(|state| state.table.sources());
            let of_policies = self.access.table(id).row_security.iter().flat_map(|it| it.sources());
            open.extend(of_view.chain(of_policies).filter_map(id_of).filter(|id| related.insert(*id)));
        }
        related
    }

    /// None for an admin, who could restore the snapshot, or give itself any right.
    pub(crate) fn earlier_for(&self, principal: &Principal) -> Option<&Earlier> {
        let is_admin = || self.access.rights(principal).is_ok_and(|rights| rights.is_admin);
        self.access.earlier.as_deref().filter(|_| !is_admin())
    }

    /// Runs `check` on today's rights, and if one of `tables` is an earlier form, on those of then too.
    pub fn check_then_and_now<'a>(
        &self,
        principal: &Principal,
        mut tables: impl Iterator<Item = &'a Table> + Clone,
        check: impl Fn(&Access) -> Result<()>,
    ) -> Result<()> {
        let Some(earlier) = self.earlier_for(principal) else { return check(&self.access) };
        if tables.clone().any(|table| earlier.untraced.contains(&table.id)) {
            return Err(Code::Forbidden.error(
                "permission denied: a table or a view has changed since this transaction began, and its rights \
                 cannot be traced, as after many truncations, or a change of owners or groups: begin another",
            ));
        }
        check(&self.access)?;
        if !tables.any(|table| earlier.forms.contains(&table.id)) {
            return Ok(());
        }
        let when = earlier
            .snapshot
            .as_ref()
            .map_or("this transaction's start".into(), |it| format!("snapshot \"{it}\""));
        match earlier.access.rights(principal) {
            Ok(_) => check(&earlier.access).map_err(|error| error.at(format_args!("by the rights at {when}"))),
            Err(_) => Err(Code::Forbidden.error(format!(
                "permission denied: a table has changed since {when}, and no rights of {} are known from then: an \
                 admin can read it there, or restore it",
                principal.name
            ))),
        }
    }

    /// Whether one of these is an earlier form, which the role reads under the rights of then too.
    pub fn has_earlier_form<'a>(
        &self,
        principal: &Principal,
        mut tables: impl Iterator<Item = &'a Table>,
    ) -> bool {
        self.earlier_for(principal)
            .is_some_and(|earlier| tables.any(|table| earlier.forms.contains(&table.id)))
    }

    /// Whether the role's rights of then are known, and list the table. Those of today are not asked.
    pub(crate) fn was_listed(&self, principal: &Principal, table: &Table) -> bool {
        self.earlier_for(principal).filter(|it| it.forms.contains(&table.id)).is_none_or(|it| {
            !it.untraced.contains(&table.id) && it.access.rights(principal).is_ok_and(|then| then.sees(table))
        })
    }

    /// Whether the policies of then or of today hide rows of the table from the role.
    pub(crate) fn is_or_was_restricted(&self, principal: &Principal, table: TableId) -> bool {
        let then = self.earlier_for(principal).filter(|it| it.forms.contains(&table)).map(|it| &it.access);
        then.into_iter().chain([&self.access]).any(|it| it.rights_of(&principal.name).is_restricted(table))
    }

    /// For a new table with the rows that this one has in the `older` version. It has no grants or policies, but
    /// row-level security stays on, since `pg_read_all_data` needs no grant.
    pub fn acl_of_copy(self: Arc<Self>, older: &Snapshot, table: TableId) -> Acl {
        let granting = self.with_grants_for(older);
        let earlier = granting.access.earlier.as_ref().filter(|it| it.forms.contains(&table));
        let now = granting.access.table(table);
        let then = earlier.map_or(now, |it| it.access.table(table));
        let either = || now.row_security.iter().chain(&then.row_security);
        let security = RowSecurity {
            is_enabled: either().any(|it| it.is_enabled),
            is_forced: either().any(|it| it.is_forced),
            ..RowSecurity::default()
        };
        Acl {
            owner: now.owner.clone().filter(|_| now.owner == then.owner),
            row_security: either().next().map(|_| Arc::new(security)),
            ..Acl::default()
        }
    }

    /// Fails unless the table is listed for the role, and it may name it.
    pub fn check_seen_by(&self, principal: &Principal, table: &Table) -> Result<()> {
        self.check_then_and_now(principal, [table].into_iter(), |it| it.rights(principal)?.check_seen(table))
    }
}
