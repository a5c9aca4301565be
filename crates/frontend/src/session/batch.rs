//! A driver's batch: many *runs* of one change, with no other statement between them. They go in *rounds* of one query each.
//!
//! ```text
//! the runs' keys     a b a c a b            rounds     a b c │ a b │ a
//! ```
//!
//! Invariant: the runs of one key keep their order. So each has the count or the error that it would have had by itself.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use berth_coordinator::Charge;
use berth_planner::Type;
use berth_sql::change::Batching;
use berth_types::{Code, Error, Result};
use datafusion::scalar::ScalarValue;

use super::{Outcome, Parameters, Session};
use crate::COPIES_OF_A_REQUEST;
use crate::interrupt::Interrupt;
use crate::sql::{Change, Query, Reads, Statement};

const RUNS_MAX: usize = 8192;
const BYTES_MAX: usize = 4 << 20;
const SIGNATURES_MAX: usize = 256;

#[derive(Default)]
pub struct Batch {
    /// Some drivers choose a parameter's type by its value.
    signatures: Vec<Signature>,
    /// Each run's parameters.
    runs: Vec<(Vec<ScalarValue>, Charge)>,
    bytes: usize,
    rounds: Vec<Round>,
    /// By key. Seeded, since clients choose those.
    last_rounds: HashMap<Vec<ScalarValue>, usize>,
}

struct Signature {
    declared: Vec<Option<Type>>,
    /// With those that were inferred.
    types: Vec<Option<Type>>,
    batching: Batching,
    /// Ascending.
    rounds: Vec<usize>,
}

struct Round {
    signature: usize,
    /// Ascending.
    runs: Vec<usize>,
}

/// How far a batch has come.
struct Progress<'a> {
    statement: &'a Statement,
    interrupt: &'a Interrupt,
    /// Of the runs before the first that is known to fail.
    counts: Vec<Option<u64>>,
    error: Option<Error>,
    /// Runs have failed together that succeed apart, as when a function wants a constant.
    goes_singly: bool,
}

impl Batch {
    /// The query of a statement that may turn out to fit one. A plain INSERT needs no query at all.
    pub fn candidate(statement: &Statement) -> Option<&Query> {
        let Statement::Change(Change { query, returns: false, plain: None, .. }) = statement else {
            return None;
        };
        matches!(query.reads, Reads::Tables | Reads::TablesAndSession).then_some(query)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.runs.len() >= RUNS_MAX || self.bytes >= BYTES_MAX || self.signatures.len() >= SIGNATURES_MAX
    }

    /// Takes the parameters' values, unless it returns false. `query` is the same each time.
    pub async fn add(&mut self, session: &Session, query: &Query, parameters: &mut Parameters) -> bool {
        let bytes = ScalarValue::size_of_vec(&parameters.values);
        let Ok(charge) = session.quota.charge(COPIES_OF_A_REQUEST * bytes) else { return false };
        let Some(signature) = self.signature(session, query, parameters).await else { return false };
        let Signature { batching, rounds, .. } = &mut self.signatures[signature];
        let last_round = self.last_rounds.entry(key(batching, &parameters.values));
        let last_round = last_round.and_modify(|it| *it += usize::from(!batching.takes_repeats)).or_default();
        let first_fit = rounds.partition_point(|round| round < last_round);
        if first_fit == rounds.len() {
            rounds.push(self.rounds.len());
            self.rounds.push(Round { signature, runs: Vec::new() });
        }
        *last_round = rounds[first_fit];
        self.rounds[*last_round].runs.push(self.runs.len());
        self.runs.push((std::mem::take(&mut parameters.values), charge));
        self.bytes += bytes;
        true
    }

    async fn signature(&mut self, session: &Session, query: &Query, given: &Parameters) -> Option<usize> {
        if let Some(known) = self.signatures.iter().position(|it| it.declared == given.declared) {
            return Some(known);
        }
        // What is wrong with it is reported when it runs by itself.
        let description = session.describe(&query.text, query.reads, &given.declared).await.ok()?;
        let batching = description.batching?;
        if let Some(first) = self.signatures.first() {
            // A date and a timestamp may name one row.
            let forms = |values| Vec::from_iter(key(&batching, values).iter().map(ScalarValue::data_type));
            (first.batching == batching && forms(&self.runs[0].0) == forms(&given.values)).then_some(())?;
        }
        let (declared, types) = (given.declared.clone(), description.parameters);
        self.signatures.push(Signature { declared, types, batching, rounds: Vec::new() });
        Some(self.signatures.len() - 1)
    }

    fn parameters(&self, signature: &Signature, runs: &[usize]) -> Result<Parameters> {
        if let [only] = runs {
            return Ok(Parameters::new(self.runs[*only].0.clone(), signature.declared.clone()));
        }
        let list = |at| {
            berth_sql::values::list(
                runs.iter().map(|run| ScalarValue::clone(&self.runs[*run].0[at])).collect(),
            )
        };
        let lists = (0..signature.types.len()).map(list).collect::<Result<_>>()?;
        let batching = Some(signature.batching.clone());
        Ok(Parameters { batching, ..Parameters::new(lists, signature.types.clone()) })
    }
}

/// The same for any two runs that may write one row.
fn key(batching: &Batching, values: &[ScalarValue]) -> Vec<ScalarValue> {
    let canonical = |value: &ScalarValue| match value {
        ScalarValue::Int16(number) => number.map(i64::from).into(),
        ScalarValue::Int32(number) => number.map(i64::from).into(),
        ScalarValue::Utf8View(Some(text)) => ScalarValue::new_utf8view(text.trim_end_matches(' ')),
        other => other.clone(),
    };
    batching.key.iter().map(|at| canonical(&values[*at])).collect()
}

impl Session {
    /// Gives each run's count, up to the one that fails. Later ones may have been made, so the transaction must fail then.
    pub async fn run_batch(
        &mut self,
        statement: &Statement,
        batch: &Batch,
        interrupt: &Interrupt,
    ) -> (Vec<u64>, Result<()>) {
        let counts = vec![None; batch.runs.len()];
        let mut progress = Progress { statement, interrupt, counts, error: None, goes_singly: false };
        for Round { signature, runs } in &batch.rounds {
            if self.run_round(batch, &batch.signatures[*signature], runs, &mut progress).await.is_break() {
                break;
            }
        }
        (progress.counts.into_iter().map_while(|count| count).collect(), progress.error.map_or(Ok(()), Err))
    }

    /// Finds the run that fails by halving. It breaks off if the transaction cannot go on.
    async fn run_round(
        &mut self,
        batch: &Batch,
        signature: &Signature,
        runs: &[usize],
        progress: &mut Progress<'_>,
    ) -> ControlFlow<()> {
        let runs = &runs[..runs.partition_point(|run| *run < progress.counts.len())];
        if runs.is_empty() {
            return ControlFlow::Continue(());
        }
        if runs.len() == 1 || !progress.goes_singly {
            let start = self.transaction.save_writes();
            let error = match self.run_together(batch, signature, runs, progress).await {
                Ok(()) => return ControlFlow::Continue(()),
                Err(error) => error,
            };
            if !may_be_of_one_run(&error) || self.transaction.undo_writes(start.as_ref()).is_err() {
                progress.error = Some(error);
                return ControlFlow::Break(());
            }
            if let [only] = runs {
                progress.counts.truncate(*only);
                progress.error = Some(error);
                return ControlFlow::Continue(());
            }
        }
        let (runs_left, (first, second)) = (progress.counts.len(), runs.split_at(runs.len() / 2));
        for half in [first, second] {
            Box::pin(self.run_round(batch, signature, half, progress)).await?;
        }
        progress.goes_singly |= runs.len() <= 3 && progress.counts.len() == runs_left;
        ControlFlow::Continue(())
    }

    async fn run_together(
        &mut self,
        batch: &Batch,
        signature: &Signature,
        runs: &[usize],
        progress: &mut Progress<'_>,
    ) -> Result<()> {
        let (parameters, mut counts) = (batch.parameters(signature, runs)?, vec![0; runs.len()]);
        let interrupt = self.interrupt().with_cancel_of(progress.interrupt);
        match self.run(progress.statement, &parameters, &interrupt).await? {
            Outcome::Rows(mut changed) => {
                while let Some(places) = changed.next(u64::MAX).await? {
                    for place in places.column(0).as_primitive::<Int64Type>().values() {
                        counts[*place as usize - 1] += 1;
                    }
                }
            }
            // It is alone, or the transaction repeats a label and changes nothing.
            Outcome::Done { rows, .. } => counts[0] = rows.unwrap_or(0),
            Outcome::CopyIn(_) => unreachable!("the statement is a change"),
        }
        runs.iter().zip(counts).for_each(|(run, count)| progress.counts[*run] = Some(count));
        Ok(())
    }
}

/// A duplicate key is found by the replicas, when the round can no longer be undone.
fn may_be_of_one_run(error: &Error) -> bool {
    let is_of_transaction = ["23505", "25", "40", "57", "58"];
    error.code != Code::Busy && !is_of_transaction.iter().any(|it| error.code.sqlstate().starts_with(it))
}
