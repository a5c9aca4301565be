//! From what ALTER TABLE asks for to a table's next definition.
//!
//! Invariant: the next definition [holds](Table::holds) the rows of the one before, so none is rewritten, and rows that
//! another transaction prepared meanwhile are still right. Whatever would break that is refused.

use berth_types::{Code, Column, Error, Layout, Modifier, Result, Table, Textual};

use crate::LayoutChange;
use crate::definition::COLUMNS_MAX;

#[derive(Debug, Clone)]
pub enum Alteration {
    /// With [`Column::missing`] computed from its default.
    AddColumn {
        column: Column,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        /// The caller drops the views that read it.
        cascade: bool,
    },
    RenameColumn {
        from: String,
        to: String,
    },
    /// The column of this name, to this type. The caller makes sure that its values fit the new modifier.
    Widen(Column),
    SetDefault {
        name: String,
        default: Option<String>,
    },
    SetNullable {
        name: String,
        nullable: bool,
    },
    /// ADD PRIMARY KEY, which can only repeat the key that the table has.
    HasPrimaryKey(Vec<String>),
    /// By their first days. The definition stays the same, and the caller drops their rows.
    DropPartitions(Vec<String>),
    /// After an accepted loss. The definition stays the same.
    AllowLabels,
    Rename(String),
    SetSchema(String),
    /// On the table, or on one of its columns.
    Comment {
        column: Option<String>,
        text: Option<String>,
    },
    /// With no value, back to the default. The caller takes out those of a [`LayoutChange`](crate::LayoutChange).
    SetOptions(Vec<(String, Option<String>)>),
}

impl Alteration {
    /// Whether it changes only names and comments, as it may for a view too.
    pub fn suits_a_view(&self) -> bool {
        matches!(
            self,
            Alteration::Rename(_)
                | Alteration::SetSchema(_)
                | Alteration::RenameColumn { .. }
                | Alteration::Comment { .. }
        )
    }

    /// Returns a notice for the client if there was nothing to do.
    pub fn apply(self, table: &mut Table) -> Result<Option<String>> {
        match self {
            Alteration::DropPartitions(_) | Alteration::AllowLabels => {}
            Alteration::AddColumn { column, if_not_exists } => match check_free(table, &column.name) {
                Err(taken) if if_not_exists => return Ok(Some(format!("{taken}, skipping"))),
                free => free.and_then(|()| add(table, column))?,
            },
            Alteration::DropColumn { name, if_exists, .. } => match position(table, &name) {
                Err(absent) if if_exists => return Ok(Some(format!("{absent}, skipping"))),
                found => drop_column(table, found?)?,
            },
            Alteration::RenameColumn { from, to } => {
                let position = position(table, &from)?;
                check_free(table, &to)?;
                table.columns[position].name = to;
            }
            Alteration::Widen(wider) => widen(table, position(table, &wider.name)?, &wider)?,
            Alteration::SetDefault { name, default } => {
                let position = position(table, &name)?;
                table.columns[position].default = default;
            }
            Alteration::SetNullable { name, nullable } => {
                set_nullable(table, position(table, &name)?, nullable)?
            }
            Alteration::Rename(name) => table.set_name(&table.full_name().schema.unwrap_or_default(), &name),
            Alteration::HasPrimaryKey(names) => {
                if names.is_empty()
                    || !names.iter().eq(table.primary_key.iter().map(|at| &table.columns[*at].name))
                {
                    return Err(needs_a_copy("adding a primary key"));
                }
                return Ok(Some("the table has this primary key already, skipping".to_owned()));
            }
            Alteration::SetSchema(schema) => table.set_name(&schema, &table.full_name().table),
            Alteration::Comment { column: None, text } => table.comment = text,
            Alteration::Comment { column: Some(name), text } => {
                let position = position(table, &name)?;
                table.column_comments.remove(&position);
                table.column_comments.extend(text.map(|text| (position, text)));
            }
            Alteration::SetOptions(options) => {
                options.iter().try_for_each(|(name, value)| set_option(table, name, value.as_deref()))?
            }
        }
        Ok(None)
    }
}

fn add(table: &mut Table, column: Column) -> Result<()> {
    if table.columns.len() == COLUMNS_MAX {
        return Err(needs_a_copy(format!("a table with over {COLUMNS_MAX} columns, counting dropped ones,")));
    }
    if !column.nullable && column.missing.is_none() {
        let message = format!("adding \"{}\" as NOT NULL needs a DEFAULT for the rows so far", column.name);
        return Err(Code::Unsupported.error(message));
    }
    table.columns.push(column);
    Ok(())
}

fn drop_column(table: &mut Table, position: usize) -> Result<()> {
    let (name, kind) = (&table.columns[position].name, table.columns[position].kind);
    let role = key_role(table, position).or(table.sort_by.contains(&position).then_some("sort_by"));
    if let Some(role) = role {
        return Err(held_by(role, format!("dropping \"{name}\"")));
    }
    if table.visible_columns().count() == 1 {
        return Err(Code::Unsupported.error("dropping a table's last column is not supported"));
    }
    // Seals still fill older rows with it, for the versions that have the column and the tombstones that name it.
    let missing = table.columns[position].missing.take();
    table.column_comments.remove(&position);
    table.columns[position] = Column { missing, ..Column::dropped(position, kind) };
    table.indexes.retain(|index| !index.columns.contains(&position));
    Ok(())
}

fn widen(table: &mut Table, position: usize, to: &Column) -> Result<()> {
    let (Column { name, kind, textual, .. }, wider) = (&table.columns[position], to.kind);
    // A key's numerics must stay as they are written. Others may keep their scales from now on.
    let is_respelt =
        *textual != to.textual && textual.map(Textual::scaled) == to.textual && to.modifier.is_none();
    if is_respelt {
        if key_role(table, position).is_none() {
            table.columns[position].textual = to.textual;
        }
        return Ok(());
    }
    // Rows are not rewritten with other zeros, and a key's would no longer be found.
    let places = |column: &Column| match column.modifier {
        Some(Modifier::Digits { scale, .. }) => Some(scale),
        _ => None,
    };
    let keeps_spaces = |column: &Column| column.modifier == Some(Modifier::Bpchar);
    let is_respaced = keeps_spaces(&table.columns[position]) != keeps_spaces(to);
    if !kind.widens_to(wider)
        || *textual != to.textual
        || is_respaced
        || places(&table.columns[position]) != places(to)
    {
        return Err(Code::Unsupported.error(format!(
            "this change to the type of \"{name}\" is not supported, as it would rewrite the table: an integer can \
             be widened, a REAL made DOUBLE PRECISION, and a DECIMAL given more digits at the same scale"
        )));
    }
    if let Some(role) = key_role(table, position).filter(|_| *kind != wider) {
        return Err(held_by(role, format!("changing the type of \"{name}\"")));
    }
    table.columns[position].kind = wider;
    table.columns[position].modifier = to.modifier;
    Ok(())
}

fn set_nullable(table: &mut Table, position: usize, nullable: bool) -> Result<()> {
    let column = &mut table.columns[position];
    if nullable && table.primary_key.contains(&position) {
        return Err(Code::InvalidDefinition.error(format!("column \"{}\" is in a primary key", column.name)));
    }
    if nullable && !column.nullable && table.version_by == Some(position) {
        return Err(Code::InvalidDefinition
            .error(format!("column \"{}\" is version_by, and cannot be NULL", column.name)));
    }
    if !nullable && column.nullable {
        return Err(needs_a_copy("SET NOT NULL"));
    }
    column.nullable = nullable;
    Ok(())
}

/// Files that are sealed already keep the partitions that they have.
fn set_option(table: &mut Table, name: &str, value: Option<&str>) -> Result<()> {
    let partitioning = table
        .partitioning
        .as_mut()
        .ok_or_else(|| Code::InvalidDefinition.error(format!("{name} needs partition_by")));
    match name {
        "retention" => partitioning?.retention = value.map(str::parse).transpose()?,
        "partition_interval" => {
            partitioning?.interval = value.map(str::parse).transpose()?.unwrap_or_default()
        }
        "partition_by" | "version_by" => return Err(needs_a_copy(format!("changing {name}"))),
        _ => return Err(Code::InvalidDefinition.error(format!("unknown table option {name}"))),
    }
    Ok(())
}

/// What decides, by this column, where a row is or which row it is.
fn key_role(table: &Table, position: usize) -> Option<&'static str> {
    let roles = [
        (table.primary_key.contains(&position), "the primary key"),
        (matches!(&table.layout, Layout::Bucketed { key, .. } if key.contains(&position)), "bucket_by"),
        (table.partitioning.is_some_and(|partitioning| partitioning.column == position), "partition_by"),
        (table.version_by == Some(position), "version_by"),
    ];
    roles.into_iter().find_map(|(has_it, role)| has_it.then_some(role))
}

fn position(table: &Table, name: &str) -> Result<usize> {
    table.position(name).ok_or_else(|| {
        Code::UndefinedColumn
            .error(format!("column \"{name}\" of relation \"{}\" does not exist", table.name))
    })
}

fn check_free(table: &Table, name: &str) -> Result<()> {
    if table.columns.iter().all(|column| column.name != name) {
        return Ok(());
    }
    Err(Code::DuplicateColumn
        .error(format!("column \"{name}\" of relation \"{}\" already exists", table.name)))
}

/// For a change to a column that has this `role`.
fn held_by(role: &str, change: String) -> Error {
    match LayoutChange::OPTIONS.contains(&role) {
        true => Code::Unsupported
            .error(format!("{change}, which is in {role}, is not supported: first SET another {role}")),
        false => needs_a_copy(format!("{change}, which is in {role},")),
    }
}

fn needs_a_copy(change: impl std::fmt::Display) -> Error {
    Code::Unsupported.error(format!(
        "{change} is not supported: in one transaction, LOCK the table, copy it to a new one, drop it and rename that"
    ))
}
