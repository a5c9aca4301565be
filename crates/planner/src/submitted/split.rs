//! A submitted fragment's `split`, as a `SplitBy` for each of its inputs.

use std::rc::Rc;

use arrow::datatypes::DataType;
use berth_sql::literals::Zone;
use berth_types::{Column, Fragment, Layout, Result, Split, SplitBy};

use super::document::{SplitSpec, refusal};
use super::keys::{differ_in_padding, is_own_key};
use super::layout::{Leaf, SentTypes, hash_alike, positions};
use crate::tree::{Columns, Op, Scan, Tree};

/// Also makes each scan read the columns that it is split by. A split only allows a division, so there is none if what
/// it would divide is gone: `named` are the partitioned inputs that the body had before it was optimised.
pub fn apply(
    spec: &SplitSpec,
    root: &mut Tree,
    columns: &mut Columns,
    (fragments, sent): (&[Fragment], SentTypes),
    named: &[String],
    zone: &Zone,
) -> Result<Option<Split>> {
    let inputs =
        root.leaves().into_iter().map(|node| Leaf::of(node, fragments)).collect::<Result<Vec<_>>>()?;
    let divides = |name: &String| match spec {
        SplitSpec::By { .. } => true,
        SplitSpec::RowsOf { rows_of } => name.eq_ignore_ascii_case(rows_of),
    };
    if named.iter().any(divides)
        && !inputs.iter().any(|input| input.is_partitioned() && divides(&input.name()))
    {
        return Ok(None);
    }
    let (wanted, kind): (_, fn(_) -> _) = match spec {
        SplitSpec::By { by } => (hashed_alike(&by_columns(by, &inputs, zone)?, &inputs, sent), SplitBy::By),
        SplitSpec::RowsOf { rows_of } => (by_rows(rows_of, &inputs)?, SplitBy::Rows),
    };
    if wanted.iter().all(Vec::is_empty) {
        return Ok(None);
    }
    let mut by_input = Vec::new();
    split_leaves(root, &mut wanted.into_iter(), columns, &mut by_input);
    let by_input = by_input.into_iter().map(|by| if by.is_empty() { SplitBy::Repeat } else { kind(by) });
    Ok(Some(Split { by_input: by_input.collect() }))
}

/// For each input, positions in its table or its sender's output. None to repeat it.
type Wanted = Vec<Vec<usize>>;

fn by_columns(names: &[String], inputs: &[Leaf], zone: &Zone) -> Result<Wanted> {
    let mut keys: Vec<Vec<DataType>> = Vec::new();
    let of_input = |input: &Leaf| {
        let schema = match input {
            _ if !input.is_partitioned() => return Ok(Vec::new()),
            Leaf::Scan(scan) => scan.state.table.schema(),
            Leaf::Received(_, sender) => sender.schema.clone(),
        };
        let by = positions(
            names,
            &schema,
            &format!("its split divides every partitioned input, and {}", input.name()),
        )?;
        if let Leaf::Scan(scan) = input
            && let Some(column) = by.iter().map(|at| &scan.state.table.columns[*at]).find(|it| !can_split(it))
        {
            let name = &column.name;
            return Err(refusal(format!(
                "it cannot be split by \"{name}\", whose equal values may be stored differently"
            )));
        }
        let kinds: Vec<_> = by.iter().map(|column| schema.field(*column).data_type()).collect();
        if !keys.iter().all(|key| hash_alike(&Vec::from_iter(key), &kinds, zone)) {
            return Err(refusal(format!("the columns of its split have other types in {}", input.name())));
        }
        keys.push(kinds.into_iter().cloned().collect());
        Ok(by)
    };
    let wanted = inputs.iter().map(of_input).collect::<Result<Wanted>>()?;
    keys.first().map(|_| wanted).ok_or_else(|| refusal("it has a split, but no partitioned input to divide"))
}

/// Without the columns whose equal values may hash differently. Rows that agree on all agree on the rest too.
fn hashed_alike(wanted: &Wanted, inputs: &[Leaf], sent: SentTypes) -> Wanted {
    let is_alike = |nth: usize| {
        let keys = inputs.iter().zip(wanted).filter_map(|(input, by)| Some((input, *by.get(nth)?)));
        keys.clone().all(|(input, position)| {
            let own = input.type_at(position, sent);
            let is_key = match input {
                Leaf::Scan(_) => true,
                Leaf::Received(_, sender) => is_own_key(own, sender.schema.field(position).data_type()),
            };
            is_key && !keys.clone().any(|(other, at)| differ_in_padding(own, other.type_at(at, sent)))
        })
    };
    let width = wanted.iter().map(Vec::len).max().unwrap_or(0);
    let kept = Vec::from_iter((0..width).filter(|nth| is_alike(*nth)));
    wanted.iter().map(|by| kept.iter().filter_map(|nth| by.get(*nth).copied()).collect()).collect()
}

/// A scan hashes what is stored, and `1 day` is not stored as `24:00:00` is.
pub fn can_split(column: &Column) -> bool {
    column.has_one_spelling()
}

fn by_rows(name: &str, inputs: &[Leaf]) -> Result<Wanted> {
    let is_named = |input: &Leaf| input.is_partitioned() && input.name().eq_ignore_ascii_case(name);
    match inputs.iter().filter(|input| is_named(input)).count() {
        1 => {}
        0 => return Err(refusal(format!("its split names {name}, which is none of its partitioned inputs"))),
        _ => {
            return Err(refusal(format!(
                "its split names {name}, which it reads more than once: use \"by\""
            )));
        }
    }
    let of_input = |input: &Leaf| match input {
        _ if !is_named(input) => Vec::new(),
        Leaf::Scan(scan) => varied_columns(scan),
        Leaf::Received(_, sender) => (0..sender.schema.fields().len()).collect(),
    };
    Ok(inputs.iter().map(of_input).collect())
}

/// Skew splits are defined by values, and those that the body reads may be the same in a whole bucket.
fn varied_columns(scan: &Scan) -> Vec<usize> {
    let distinct = |position: &usize| scan.state.columns.get(*position).map_or(0, |stats| stats.distinct);
    let is_key = |position: &usize| matches!(&scan.state.table.layout, Layout::Bucketed { key, .. } if key.contains(position));
    let variety = |position: &usize| (!is_key(position), distinct(position));
    let most_varied = (0..scan.state.table.columns.len()).max_by_key(variety);
    let read = scan.columns.iter().map(|(_, position)| *position);
    let second = read.filter(|position| Some(*position) != most_varied).max_by_key(variety);
    most_varied.into_iter().chain(second).collect()
}

fn split_leaves(
    tree: &mut Tree,
    wanted: &mut impl Iterator<Item = Vec<usize>>,
    columns: &mut Columns,
    by_input: &mut Vec<Vec<usize>>,
) {
    let node = Rc::make_mut(tree);
    let mut next = || wanted.next().expect("there is one for each leaf");
    let by = match &mut node.op {
        Op::Scan(scan) => next().into_iter().map(|position| read(scan, position, columns)).collect(),
        Op::Exchange { .. } => next(),
        _ => return node.inputs.iter_mut().for_each(|input| split_leaves(input, wanted, columns, by_input)),
    };
    by_input.push(by);
}

/// Where the table's column at `position` is among those that the scan reads.
fn read(scan: &mut Scan, position: usize, columns: &mut Columns) -> usize {
    scan.columns.iter().position(|(_, other)| *other == position).unwrap_or_else(|| {
        let column = &scan.state.table.columns[position];
        scan.columns.push((columns.add(&column.name, &column.kind.arrow()), position));
        scan.columns.len() - 1
    })
}
