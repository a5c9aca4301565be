//! From what CREATE TABLE asks for to a change in the catalog.

use berth_catalog::{Group, NewGroup, Snapshot, check_definition_size, check_name_size};
use berth_scheduler::placement::layout;
use berth_types::{
    Code, Column, ColumnType, Error, GroupId, Layout, Name, PUBLIC, PartitionInterval, PlainView, Result,
    Retention, SYSTEM, TEMPORARY, Table, TimePartitions, View,
};

use crate::sizing::{BUCKETS_MAX, buckets_for, most_buckets};

pub(crate) const COLUMNS_MAX: usize = 1600;
const REPLICAS_MAX: u32 = 7;
pub(crate) const REPLICAS_DEFAULT: u32 = 3;

#[derive(Debug, Clone, Default)]
pub struct TableSpec {
    /// Without its schema.
    pub name: String,
    /// `None` is `public`.
    pub schema: Option<String>,
    pub columns: Vec<Column>,
    pub primary_key: Vec<String>,
    pub key_name: Option<String>,
    pub version_by: Option<String>,
    /// If none is named, the primary key or else the first column.
    pub bucket_by: Vec<String>,
    pub buckets: Option<u32>,
    /// Of those that it is to be made with. Zero if it is to be filled later.
    pub estimated_rows: u64,
    pub replicas: Option<u32>,
    pub colocate_with: Option<String>,
    pub sort_by: Vec<String>,
    pub replicated: bool,
    pub partition_by: Option<String>,
    pub partition_interval: Option<PartitionInterval>,
    pub retention: Option<Retention>,
    pub view: Option<View>,
    pub plain_view: Option<PlainView>,
    /// The role that creates it. `None` stands for the admins.
    pub owner: Option<String>,
}

pub(crate) struct Definition {
    pub table: Table,
    pub group: Option<NewGroup>,
    pub creator: Option<String>,
    /// For the client.
    pub notices: Vec<String>,
}

/// Where a new table's buckets go.
pub(crate) struct Placement {
    pub group: GroupId,
    pub new_group: Option<NewGroup>,
    pub buckets: u32,
    pub notices: Vec<String>,
}

fn invalid(message: String) -> Error {
    Code::InvalidDefinition.error(message)
}

impl TableSpec {
    /// As it would be created right after `snapshot`, which shows the transaction's own edits.
    pub(crate) fn define(&self, snapshot: &Snapshot) -> Result<Definition> {
        let name = self.free_name(snapshot)?;
        self.check_columns()?;
        self.check_options()?;
        let primary_key = self.positions("the primary key", &self.primary_key)?;
        let version_by = self.positions("version_by", self.version_by.as_slice())?.pop();
        let partitioning = self.partitioning()?;
        let sort_by = self.sort_order(&primary_key, partitioning)?;
        let key = self.bucket_key()?;
        self.check_primary_key(&primary_key, &key, partitioning, version_by)?;
        let mut columns = self.columns.clone();
        primary_key.iter().chain(&version_by).for_each(|&column| columns[column].nullable = false);
        let Placement { group, new_group, buckets, notices } = self.place(snapshot, &key)?;
        let mut table = Table {
            id: snapshot.next_table,
            name,
            schema: self.schema.clone().filter(|schema| schema != PUBLIC),
            plain_view: self.plain_view.clone().map(Box::new),
            columns,
            group,
            layout: if self.replicated { Layout::Replicated } else { Layout::Bucketed { key, buckets } },
            sort_by,
            partitioning,
            indexes: Vec::new(),
            view: self.view.clone().map(Box::new),
            primary_key,
            version_by,
            ..Table::default()
        };
        self.key_name.iter().try_for_each(|name| check_name_size(name))?;
        table.key_name = self.key_name.clone().filter(|name| *name != table.default_key_name());
        check_definition_size(&table)?;
        new_group.iter().flat_map(|group| &group.name).try_for_each(|name| check_name_size(name))?;
        Ok(Definition { table, group: new_group, creator: self.owner.clone(), notices })
    }

    pub(crate) fn sort_order(
        &self,
        primary_key: &[usize],
        partitioning: Option<TimePartitions>,
    ) -> Result<Vec<usize>> {
        let mut sort_by = self.positions("sort_by", &self.sort_by)?;
        if sort_by.is_empty() {
            sort_by.extend(partitioning.map(|partitioning| partitioning.column));
        }
        // So that a key lies in few row groups, and their zones say in which.
        sort_by.extend(Vec::from_iter(primary_key.iter().filter(|column| !sort_by.contains(column))));
        Ok(sort_by)
    }

    /// The positions of its columns.
    pub fn bucket_key(&self) -> Result<Vec<usize>> {
        match (&self.bucket_by[..], &self.primary_key[..]) {
            ([], []) => Ok(vec![self.columns.iter().position(Column::is_visible).unwrap_or(0)]),
            ([], key) => self.positions("the primary key", key),
            (key, _) => self.positions("bucket_by", key),
        }
    }

    /// A table with the very definition of `like`. That is not judged again: it has existed, perhaps by other rules.
    pub(crate) fn define_like(
        like: &Table,
        colocate_with: Option<String>,
        replicas: u32,
        snapshot: &Snapshot,
    ) -> Result<Definition> {
        let mut spec = TableSpec {
            name: like.local_name().to_owned(),
            schema: like.schema.clone(),
            columns: like.columns.clone(),
            buckets: Some(like.buckets()),
            replicas: Some(replicas),
            colocate_with,
            replicated: like.layout == Layout::Replicated,
            view: like.view.as_deref().cloned(),
            plain_view: like.plain_view.as_deref().cloned(),
            ..TableSpec::default()
        };
        spec.free_name(snapshot)?;
        let key = if let Layout::Bucketed { key, .. } = &like.layout { &key[..] } else { &[] };
        let mut notices = Vec::new();
        let placed = match spec.place(snapshot, key) {
            Err(misfit)
                if misfit.code == Code::InvalidDefinition
                    && let Some(name) = spec.colocate_with.take() =>
            {
                notices.push(format!(
                    "table \"{}\" is not colocated with '{name}', which has other buckets here",
                    like.name
                ));
                spec.place(snapshot, key)?
            }
            placed => placed?,
        };
        notices.extend(placed.notices);
        let table = Table { id: snapshot.next_table, group: placed.group, ..like.clone() };
        Ok(Definition { table, group: placed.new_group, creator: None, notices })
    }

    fn free_name(&self, snapshot: &Snapshot) -> Result<String> {
        let schema = self.schema.as_deref().unwrap_or(PUBLIC);
        // Sessions refuse that one.
        if schema != SYSTEM {
            snapshot.check_schema(schema)?;
        }
        snapshot.check_name_is_free(schema, &self.name)?;
        Ok(Name::key(schema, &self.name))
    }

    /// `key` is the bucket key.
    pub(crate) fn place(&self, snapshot: &Snapshot, key: &[usize]) -> Result<Placement> {
        // A temporary table may join a group, but one that it founds is its session's own.
        let temporary = self.schema.as_ref().filter(|schema| schema.starts_with(TEMPORARY));
        let own_name =
            temporary.zip(self.colocate_with.as_ref()).map(|(schema, name)| Name::key(schema, name));
        let mut notices = Vec::new();
        let (group, new_group) =
            match own_name.iter().chain(&self.colocate_with).find_map(|name| snapshot.group_named(name)) {
                Some(id) => {
                    notices.extend(self.check_match(snapshot, id, &snapshot.groups[&id], key)?);
                    (id, None)
                }
                None => {
                    let new = self.new_group(own_name.or(self.colocate_with.clone()), snapshot)?;
                    self.matching_draft_group(&new, snapshot, key)
                        .map_or((snapshot.next_group, Some(new)), |id| (id, None))
                }
            };
        let (map, wanted) = match &new_group {
            Some(new) => (&new.map, new.replicas_wanted),
            None => (&snapshot.groups[&group].map, snapshot.groups[&group].replicas_wanted),
        };
        let has_rows = self.view.is_none() && self.plain_view.is_none();
        if map.replicas() < wanted && has_rows {
            notices.push(format!(
                "table \"{}\" has only {} of its {wanted} replicas, one on each worker; it gains the others \
                 as workers join",
                self.name,
                map.replicas(),
            ));
        }
        notices.extend(snapshot.zone_warning(map.replicas()).filter(|_| has_rows));
        Ok(Placement { group, buckets: map.buckets(), new_group, notices })
    }

    pub fn check_columns(&self) -> Result<()> {
        if !(1..=COLUMNS_MAX).contains(&self.columns.len()) {
            return Err(invalid(format!("a table needs from 1 to {COLUMNS_MAX} columns")));
        }
        for (index, Column { name, kind, .. }) in self.columns.iter().enumerate() {
            if self.columns[..index].iter().any(|earlier| earlier.name == *name) {
                return Err(invalid(format!("column \"{name}\" is specified more than once")));
            }
            if let ColumnType::Decimal { precision, scale } = *kind
                && !((1..=38).contains(&precision) && (0..=precision as i8).contains(&scale))
            {
                return Err(invalid(format!(
                    "column \"{name}\": a DECIMAL needs a precision from 1 to 38, and a scale from 0 to that"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn check_options(&self) -> Result<()> {
        let bucketing = [
            ("bucket_by", !self.bucket_by.is_empty()),
            ("buckets", self.buckets.is_some()),
            ("colocate_with", self.colocate_with.is_some()),
        ];
        if let Some((option, _)) = bucketing.iter().find(|(_, is_set)| self.replicated && *is_set) {
            return Err(invalid(format!("a replicated table is whole on every worker: leave out {option}")));
        }
        for (option, value, most) in
            [("buckets", self.buckets, BUCKETS_MAX), ("replicas", self.replicas, REPLICAS_MAX)]
        {
            if value.is_some_and(|value| !(1..=most).contains(&value)) {
                return Err(invalid(format!("{option} must be from 1 to {most}")));
            }
        }
        Ok(())
    }

    fn partitioning(&self) -> Result<Option<TimePartitions>> {
        let Some(&column) = self.positions("partition_by", self.partition_by.as_slice())?.first() else {
            return match self.partition_interval.is_some() || self.retention.is_some() {
                true => Err(invalid("partition_interval and retention need partition_by".into())),
                false => Ok(None),
            };
        };
        let Column { name, kind, .. } = &self.columns[column];
        if !matches!(kind, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz) {
            return Err(invalid(format!(
                "partition_by names \"{name}\", which is no DATE, TIMESTAMP or TIMESTAMPTZ"
            )));
        }
        Ok(Some(TimePartitions {
            column,
            interval: self.partition_interval.unwrap_or_default(),
            retention: self.retention,
        }))
    }

    pub(crate) fn check_primary_key(
        &self,
        key: &[usize],
        bucket_key: &[usize],
        partitioning: Option<TimePartitions>,
        version_by: Option<usize>,
    ) -> Result<()> {
        if version_by.is_some_and(|version| key.is_empty() || key.contains(&version)) {
            return Err(invalid("version_by needs a primary key, and must name a column outside it".into()));
        }
        let is_float = |column: &&Column| matches!(column.kind, ColumnType::Real | ColumnType::Double);
        if let Some(column) = key.iter().chain(&version_by).map(|&at| &self.columns[at]).find(is_float) {
            return Err(Code::Unsupported.error(format!(
                "a floating-point column, \"{}\", is not supported in a primary key or as version_by: use DECIMAL",
                column.name
            )));
        }
        let has_spellings = |column: &&Column| !column.has_one_spelling();
        if let Some(column) = key.iter().chain(&version_by).map(|&at| &self.columns[at]).find(has_spellings) {
            return Err(Code::Unsupported.error(format!("an interval, an array, JSON or a CHAR of no length, as \"{}\" is, is not supported in a primary key or as version_by", column.name)));
        }
        let mut placing =
            bucket_key.iter().copied().chain(partitioning.map(|partitioning| partitioning.column));
        match placing.find(|column| !key.is_empty() && !key.contains(column)) {
            Some(column) => Err(invalid(format!(
                "the primary key must contain \"{}\", which the table is bucketed or partitioned by",
                self.columns[column].name
            ))),
            None => Ok(()),
        }
    }

    fn positions(&self, option: &str, names: &[String]) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        for name in names {
            let position = self.columns.iter().position(|column| column.name == *name).ok_or_else(|| {
                Code::UndefinedColumn
                    .error(format!("{option} names \"{name}\", which is no column of the table"))
            })?;
            if positions.contains(&position) {
                return Err(invalid(format!("{option} names \"{name}\" more than once")));
            }
            positions.push(position);
        }
        Ok(positions)
    }

    /// A group just like `new` that so far has only drafts. Sharing it lets transactions that each create one of a
    /// group's first tables all commit. One that differs is not joined, since its transaction may roll back.
    fn matching_draft_group(&self, new: &NewGroup, snapshot: &Snapshot, key: &[usize]) -> Option<GroupId> {
        let is_match = |other: &&Table| {
            let group = &snapshot.groups[&other.group];
            let Layout::Bucketed { key: other_key, buckets } = &other.layout else { return false };
            new.name.is_some()
                && (&group.name, group.replicas_wanted, *buckets)
                    == (&new.name, new.replicas_wanted, new.map.buckets())
                && key_types(&other.columns, other_key) == key_types(&self.columns, key)
        };
        snapshot.drafts().map(|state| &*state.table).find(is_match).map(|other| other.group)
    }

    /// A table takes its replicas only from its owner's other tables. If it takes its buckets from another's, there is a
    /// notice.
    fn check_match(
        &self,
        snapshot: &Snapshot,
        id: GroupId,
        group: &Group,
        key: &[usize],
    ) -> Result<Option<String>> {
        let other = &snapshot.tables_in(id).next().expect("a named group has a table").table;
        let Layout::Bucketed { key: other_key, buckets } = &other.layout else {
            return Err(Error::internal("a replicated table is in a named group"));
        };
        let (mine, theirs) = (key_types(&self.columns, key), key_types(&other.columns, other_key));
        let wanted = group.replicas_wanted as u32;
        let is_own =
            snapshot.tables_in(id).any(|state| snapshot.access.table(state.table.id).owner == self.owner);
        let replicas = self.replicas.or((!is_own).then_some(REPLICAS_DEFAULT));
        let difference = if mine != theirs {
            format!("a bucket key of type ({theirs}), not ({mine})")
        } else if let Some(asked) = self.buckets.filter(|asked| asked != buckets) {
            format!("{buckets} buckets, not {asked}")
        } else if let Some(asked) = replicas.filter(|asked| *asked != wanted) {
            format!("{wanted} replicas, not {asked}")
        } else {
            let notice = || {
                format!(
                    "table \"{}\" takes its {buckets} buckets from a table that has another owner",
                    self.name
                )
            };
            return Ok((!is_own && self.buckets.is_none()).then(notice));
        };
        // Another's may be hidden from this role.
        let may_be_named = self.owner.is_none() || snapshot.access.table(other.id).owner == self.owner;
        let other = if may_be_named { format!("table \"{}\"", other.name) } else { "a table".to_owned() };
        Err(invalid(format!(
            "cannot colocate \"{}\" with '{}': {other} there has {difference}; make them match, or give \
             colocate_with another name",
            self.name,
            group.name.as_deref().unwrap_or_default(),
        )))
    }

    /// Not if other tables are to share its buckets, or it is to grow with time.
    pub fn is_sized_by_rows(&self) -> bool {
        self.buckets.is_none()
            && self.colocate_with.is_none()
            && self.partition_by.is_none()
            && !self.replicated
    }

    /// Whether any columns would do as its bucket key.
    pub fn leaves_key_open(&self) -> bool {
        self.bucket_by.is_empty()
            && self.primary_key.is_empty()
            && self.colocate_with.is_none()
            && !self.replicated
    }

    fn new_group(&self, name: Option<String>, snapshot: &Snapshot) -> Result<NewGroup> {
        let members: Vec<_> =
            snapshot.active_members().map(|(id, member)| layout::Member { id, zone: member.zone }).collect();
        if members.is_empty() {
            return Err(Code::Unavailable.error("the cluster has no worker to hold a table; start one"));
        }
        // Whoever chooses a key for an empty table expects it to be large.
        let is_sized = self.is_sized_by_rows() && (self.estimated_rows > 0 || self.bucket_by.is_empty());
        let by_default =
            if is_sized { buckets_for(self.estimated_rows, snapshot) } else { most_buckets(snapshot) };
        let buckets = if self.replicated { 1 } else { self.buckets.unwrap_or(by_default) };
        let replicas_wanted = self.replicas.unwrap_or(REPLICAS_DEFAULT) as usize;
        let map = layout::deal(buckets, replicas_wanted, &members, u64::from(snapshot.next_group.0));
        Ok(NewGroup { name, replicas_wanted, map })
    }
}

pub(crate) fn key_types(columns: &[Column], key: &[usize]) -> String {
    let name = |&position: &usize| match columns[position].kind {
        ColumnType::Decimal { precision, scale } => format!("DECIMAL({precision},{scale})"),
        ColumnType::Double => "DOUBLE PRECISION".to_owned(),
        other => format!("{other:?}").to_uppercase(),
    };
    key.iter().map(name).collect::<Vec<_>>().join(", ")
}
