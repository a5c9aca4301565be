//! Plans that a client has already cut into fragments, as `docs/plans.md` describes them.
//!
//! Each body goes the way of a SQL query, so it is pruned and its joins are ordered alike, except that no
//! exchange is added: where rows go is the client's decision, and is only checked.

mod body;
mod check;
mod document;
mod export;
mod keys;
mod layout;
mod received;
mod split;
mod substrait;

use std::sync::Arc;

use berth_types::{FragmentId, Graph, Input, Result};

use self::body::{Built, Context, Stop};
use self::document::{Spec, blame, refusal};
pub use self::export::export;
use crate::{Options, Plan, Reads, Tables};
pub(crate) use export::expression::Printer;

/// Of the options, only the time zone, the times, the actor and the rules apply.
pub async fn plan(json: &str, tables: &Tables, options: &Options) -> Result<Plan> {
    let specs = &document::parse(json)?;
    let mut context = Context { specs, tables, options, fragments: Vec::new(), built: Vec::new() };
    for position in 0..specs.len() {
        build_with_inputs(position, &mut context)?;
    }
    let Context { fragments, built, .. } = context;
    let is_read = |id: usize| built.iter().any(|reader| reader.names.contains(&id));
    if let Some(idle) = (0..built.len()).find(|id| !is_read(*id) && !specs[built[*id].spec].is_result()) {
        let id = &fragments[idle].name;
        return Err(blame(id, refusal(format!("no fragment reads it: read fragment.{id}, or leave it out"))));
    }
    let mut tables: Vec<_> = built.iter().flat_map(|built| built.tables.iter().cloned()).collect();
    tables.sort_by_key(|table| table.id);
    tables.dedup_by_key(|table| table.id);
    let reruns = built.last().expect("a plan has a result").reruns.clone();
    let reusable = built.iter().all(|built| built.reusable);
    Ok(Plan {
        named: tables.iter().map(|table| table.name.clone()).collect(),
        passed_over: Vec::new(),
        // A split may read columns that no body does, so a plan takes its tables whole.
        reads: Reads { has_actor: built.iter().any(|built| built.reads_actor), ..Reads::default() },
        outputs: Vec::new(),
        graph: without_unread(reruns.noted_in(Graph {
            fragments,
            assembly: Default::default(),
            hidden: 0,
            inexact: Vec::new(),
            tied_by: Vec::new(),
            sorted_by: Vec::new(),
        })),
        tables,
        change: None,
        reusable,
        period: None,
        is_from_shape: false,
        assumed: Vec::new(),
        may_run_long: built.iter().any(|built| built.may_run_long),
        notes: Vec::new(),
        as_written: Default::default(),
    })
}

/// A body's inputs only show as it is bound. When it stops at one that is not built yet, that goes first.
fn build_with_inputs(position: usize, context: &mut Context) -> Result<()> {
    let mut waiting = vec![position];
    while let Some(&next) = waiting.last() {
        let spec = &context.specs[next];
        if context.built.iter().any(|built: &Built| built.spec == next) {
            waiting.pop();
            continue;
        }
        match body::build(next, context) {
            Ok((fragment, built)) => {
                context.fragments.push(fragment);
                context.built.push(built);
            }
            Err(Stop::Refused(cause)) => return Err(blame(&spec.id, cause)),
            Err(Stop::Needs(input)) => match waiting.iter().position(|other| *other == input) {
                Some(start) => return Err(cycle(&waiting[start..], context.specs)),
                None => waiting.push(input),
            },
        }
    }
    Ok(())
}

fn cycle(members: &[usize], specs: &[Spec]) -> berth_types::Error {
    let ids: Vec<_> = members.iter().chain(&members[..1]).map(|member| specs[*member].id.as_str()).collect();
    blame(ids[0], refusal(format!("it is part of a cycle: {}", ids.join(" reads "))))
}

/// The optimiser may have proved that a body needs no row of an input that it names.
fn without_unread(graph: Graph) -> Graph {
    let mut is_read = vec![false; graph.fragments.len() - 1];
    is_read.push(true);
    for (id, fragment) in graph.fragments.iter().enumerate().rev() {
        for input in &fragment.program.inputs {
            if let Input::Exchange { from, .. } = input {
                is_read[from.index()] |= is_read[id];
            }
        }
    }
    let renumbered = |old: FragmentId| is_read[..old.index()].iter().filter(|read| **read).count() as u16;
    let kept = graph.fragments.into_iter().zip(&is_read).filter(|(_, read)| **read);
    let kept = kept.map(|(mut fragment, _)| {
        for input in &mut Arc::make_mut(&mut fragment.program).inputs {
            if let Input::Exchange { from, .. } = input {
                *from = FragmentId(renumbered(*from));
            }
        }
        fragment
    });
    Graph { fragments: kept.collect(), ..graph }
}
