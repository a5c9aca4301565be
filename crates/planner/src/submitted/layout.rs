//! Where a submitted fragment's rows come from and go to, and the layouts that are refused.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use berth_binder::types::Type;
use berth_sql::literals::Zone;
use berth_types::{BucketSet, Code, Fragment, FragmentId, Layout, Output, Partitioning, Result, Table};

use super::document::{OutputSpec, Whole, find, refusal};
use super::keys::{differ_in_padding, is_joined_trimmed};
use super::received::sender;
use crate::Tables;
use crate::tree::{Node, Op, Route, Scan, unite};

/// The type of a column of a fragment's output.
pub type SentTypes<'a> = &'a dyn Fn(FragmentId, usize) -> Type;

#[derive(Clone, Copy)]
pub enum Leaf<'a> {
    Scan(&'a Scan),
    Received(FragmentId, &'a Fragment),
}

impl<'a> Leaf<'a> {
    pub fn of(node: &'a Node, fragments: &'a [Fragment]) -> Result<Leaf<'a>> {
        match (&node.op, sender(node)) {
            (Op::Scan(scan), _) => Ok(Leaf::Scan(scan)),
            (_, Some(from)) => Ok(Leaf::Received(from, &fragments[from.index()])),
            (Op::Exchange { route: Route::Broadcast | Route::Partitions { .. }, .. }, _) => Err(Code::Unsupported.error(
                "a correlated subquery reads its outer rows twice, and they could differ between the two: make them a fragment",
            )),
            _ => Err(Code::Unsupported.error("WITH RECURSIVE is not supported in a fragment's body")),
        }
    }

    pub fn name(&self) -> String {
        match self {
            Leaf::Scan(scan) => scan.state.table.name.clone(),
            Leaf::Received(_, sender) => format!("fragment.{}", sender.name),
        }
    }

    pub fn is_partitioned(&self) -> bool {
        self.demand().is_some_and(|demand| demand != Partitioning::Single)
    }

    /// How its reader must be partitioned. `None` if any number of instances can each read all of it.
    fn demand(&self) -> Option<Partitioning> {
        match self {
            Leaf::Scan(scan) => match scan.state.table.layout {
                Layout::Replicated => None,
                Layout::Bucketed { buckets, .. } => {
                    let buckets = if buckets == 1 { BucketSet::Only(vec![0]) } else { scan.buckets.clone() };
                    Some(Partitioning::Buckets { group: scan.state.table.group, buckets })
                }
            },
            Leaf::Received(_, sender) => match sender.program.output {
                Output::Broadcast => None,
                Output::Gather | Output::Result => Some(Partitioning::Single),
                Output::Hash { .. } | Output::Ranges { .. } => Some(Partitioning::Hash),
                Output::BucketsOf { group, .. } => {
                    Some(Partitioning::Buckets { group, buckets: BucketSet::All })
                }
            },
        }
    }

    fn hash_key(&self) -> Vec<&DataType> {
        match self {
            Leaf::Received(_, Fragment { program, schema, .. })
                if let Output::Hash { by } = &program.output =>
            {
                by.iter().map(|column| schema.field(*column).data_type()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The positions of the key by which it is partitioned.
    pub fn key(&self) -> &[usize] {
        match self {
            Leaf::Scan(scan) if let Layout::Bucketed { key, buckets: 2.. } = &scan.state.table.layout => key,
            Leaf::Received(_, sender)
                if let Output::Hash { by } | Output::BucketsOf { by, .. } = &sender.program.output =>
            {
                by
            }
            _ => &[],
        }
    }

    /// Of a column of its table, or of its sender's output.
    pub fn type_at(&self, position: usize, sent: SentTypes) -> Type {
        match self {
            Leaf::Scan(scan) => Type::of_column(&scan.state.table.columns[position]),
            Leaf::Received(from, _) => sent(*from, position),
        }
    }

    pub fn describe(&self) -> String {
        let how = match (self, self.demand()) {
            (Leaf::Scan(scan), _) => {
                format!("in {} buckets of {}", scan.state.table.buckets(), scan.state.table.group)
            }
            (_, Some(Partitioning::Buckets { group, .. })) => format!("sent to the buckets of {group}"),
            (_, Some(Partitioning::Hash)) => format!("hashed by {}", kinds(&self.hash_key())),
            _ => "gathered to one instance".into(),
        };
        format!("{} is {how}", self.name())
    }
}

pub fn partitioning(leaves: &[Leaf], zone: &Zone) -> Result<Partitioning> {
    let mut demands = leaves.iter().filter_map(|leaf| Some((leaf, leaf.demand()?)));
    let Some((first, mut common)) = demands.next() else { return Ok(Partitioning::Single) };
    let differ = |one: &Leaf, other: &Leaf| {
        Err(refusal(format!(
            "its inputs are partitioned differently: {}, but {}. Broadcast one, or send both the same way",
            one.describe(),
            other.describe()
        )))
    };
    let mut hashed = vec![first];
    for (other, demand) in demands {
        match (&mut common, demand) {
            (
                Partitioning::Buckets { group, buckets },
                Partitioning::Buckets { group: theirs, buckets: more },
            ) if *group == theirs => *buckets = unite(buckets, &more),
            (Partitioning::Hash, Partitioning::Hash) => {
                // With each, since a key of NULLs is like any other.
                match hashed.iter().find(|one| !hash_alike(&one.hash_key(), &other.hash_key(), zone)) {
                    Some(one) => return differ(one, other),
                    None => hashed.push(other),
                }
            }
            (Partitioning::Single, Partitioning::Single) => {}
            _ => return differ(first, other),
        }
    }
    Ok(common)
}

/// Refuses inputs whose keys [differ in their padding](differ_in_padding).
pub fn check_padding(root: &Node, leaves: &[Leaf], sent: SentTypes) -> Result<()> {
    for (one, other) in leaves.iter().flat_map(|one| leaves.iter().map(move |other| (one, other))) {
        // Two tables may be read together for another reason, such as a union.
        let must_meet = |own: usize| match (one, other) {
            (Leaf::Scan(scan), Leaf::Scan(_)) => scan
                .columns
                .iter()
                .any(|(column, position)| *position == own && is_joined_trimmed(root, *column)),
            _ => true,
        };
        let differ = |(own, theirs): (&usize, &usize)| {
            differ_in_padding(one.type_at(*own, sent), other.type_at(*theirs, sent)) && must_meet(*own)
        };
        if one.key().iter().zip(other.key()).any(differ) {
            return Err(refusal(format!(
                "its inputs are partitioned differently: {} by a VARCHAR, which keeps the spaces at its end, but {} \
                 by a CHAR. Send one of them by a key that is cast to CHAR(n) or to TEXT",
                one.name(),
                other.name()
            )));
        }
    }
    Ok(())
}

/// The output, and the table that it names.
pub fn output(
    spec: &OutputSpec,
    schema: &Schema,
    tables: &Tables,
    zone: &Zone,
) -> Result<(Output, Option<Arc<Table>>)> {
    let names = schema.fields().iter().map(|field| field.name().as_str());
    let twice =
        names.clone().enumerate().find(|(at, name)| names.clone().take(*at).any(|other| other == *name));
    match (spec, twice) {
        (OutputSpec::Whole(Whole::Result), _) => Ok((Output::Result, None)),
        (_, Some((_, name))) => Err(refusal(format!("it has two columns called \"{name}\": rename one"))),
        (OutputSpec::Whole(Whole::Gather), _) => Ok((Output::Gather, None)),
        (OutputSpec::Whole(Whole::Broadcast), _) => Ok((Output::Broadcast, None)),
        (OutputSpec::Hash { hash }, _) => {
            Ok((Output::Hash { by: positions(hash, schema, "its output")? }, None))
        }
        (OutputSpec::BucketsOf { buckets_of: name, by }, _) => {
            let state = tables.get(name).or_else(|| tables.get(&name.to_lowercase()));
            let table = &state
                .ok_or_else(|| Code::UndefinedTable.error(format!("table \"{name}\" does not exist")))?
                .table;
            let Layout::Bucketed { key, buckets } = &table.layout else {
                return Err(refusal(format!("{name} is replicated and has no buckets: use \"broadcast\"")));
            };
            let (by, theirs) = (positions(by, schema, "its output")?, table.schema());
            let sent: Vec<_> = by.iter().map(|column| schema.field(*column).data_type()).collect();
            let key: Vec<_> = key.iter().map(|column| theirs.field(*column).data_type()).collect();
            if !hash_alike(&sent, &key, zone) {
                return Err(refusal(format!(
                    "it sends by {}, but {name} is bucketed by {}",
                    kinds(&sent),
                    kinds(&key)
                )));
            }
            Ok((Output::BucketsOf { group: table.group, buckets: *buckets, by }, Some(table.clone())))
        }
    }
}

pub fn positions(wanted: &[String], schema: &Schema, owner: &str) -> Result<Vec<usize>> {
    if wanted.is_empty() {
        return Err(refusal("a list of columns is empty"));
    }
    let names = schema.fields().iter().map(|field| field.name().as_str());
    let position = |name: &String| {
        find(name, names.clone()).ok_or_else(|| {
            let all = names.clone().collect::<Vec<_>>().join(", ");
            Code::UndefinedColumn.error(format!("{owner} has no column \"{name}\", only {all}"))
        })
    };
    wanted.iter().map(position).collect()
}

/// Whether values that SQL calls equal have the same hash. Where a comparison rounds, they may not, nor where it
/// reads a local time in the session's `zone`.
pub fn hash_alike(left: &[&DataType], right: &[&DataType], zone: &Zone) -> bool {
    use DataType::*;
    let is_utc = ["UTC", "Etc/UTC", "GMT", "Etc/GMT"].contains(&zone.name());
    let is_zoned = |kind: &DataType| matches!(kind, Timestamp(_, Some(_)));
    let exact = |kind: &DataType| kind.is_integer() || matches!(kind, Decimal128(..) | Decimal256(..));
    let alike = |(a, b): (&&DataType, &&DataType)| match (a, b) {
        (Null, _) | (_, Null) => true,
        (Float32 | Float64, Float32 | Float64) | (Interval(_) | Duration(_), Interval(_) | Duration(_)) => {
            true
        }
        (Date32 | Timestamp(..), Date32 | Timestamp(..)) => is_utc || is_zoned(a) == is_zoned(b),
        (List(a), List(b)) => hash_alike(&[a.data_type()], &[b.data_type()], zone),
        (Struct(a), Struct(b)) => {
            let [a, b] = [a, b].map(|fields| Vec::from_iter(fields.iter().map(|field| field.data_type())));
            hash_alike(&a, &b, zone)
        }
        _ => a == b || exact(a) && exact(b) || a.is_string() && b.is_string(),
    };
    left.len() == right.len() && left.iter().zip(right).all(alike)
}

fn kinds(key: &[&DataType]) -> String {
    let name = |kind: &&DataType| if kind.is_string() { "text".into() } else { kind.to_string() };
    format!("({})", key.iter().map(name).collect::<Vec<_>>().join(", "))
}
