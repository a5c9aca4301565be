//! Checks the answers that a run of history recorded, each against the versions that it may have read.
//!
//! A commit takes effect at some moment between `begun_s` and `visible_s`, and a query reads the version of some
//! moment between `sent_s` and `done_s`. An answer is right if some choice of those moments gives it exactly.
//!
//! ```text
//! commits   [-0-]   [-1-]   [-2-]   [-3-]
//! a query             [-------]              may have read {0}, {0, 1} or {0, 1, 2}, and nothing else
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use berth_history::{Expected, Partial, Question};
use rayon::prelude::*;

use crate::data::Slice;
use crate::record::{Answer, Commit, Record};

/// Only commits whose outcome was unknown overlap, and each of them doubles the versions to try.
const OVERLAPPING_MAX: usize = 16;

#[derive(clap::Args)]
pub struct Options {
    record: PathBuf,
    /// K/N, with K from 0: the slice of the rows that this machine goes through.
    #[arg(long)]
    part: Slice,
    /// The file for `score --expected`.
    #[arg(long)]
    out: PathBuf,
}

/// `berth-bench expect`.
pub fn expect(options: &Options) -> Result<()> {
    let partial =
        pass(&Record::read_all(&options.record)?, options.part).context("nothing is left to check")?;
    Ok(fs::write(&options.out, postcard::to_stdvec(&partial)?)?)
}

fn pass(records: &[Record], slice: Slice) -> Option<Partial> {
    let questions: BTreeSet<_> =
        records.iter().flat_map(|record| &record.events.unchecked).map(question).collect();
    questions.first()?;
    let data = records[0].setup.data;
    let parts = slice.of(&data.parts(&data.tables()[0]));
    Some(Partial::of(&data.history(), &Vec::from_iter(questions), parts, &batches(records)))
}

/// Ascending.
fn batches(records: &[Record]) -> Vec<i64> {
    let commits = records.iter().flat_map(|record| &record.events.commits);
    Vec::from_iter(BTreeSet::from_iter(commits.map(|commit| commit.batch)))
}

fn question(answer: &Answer) -> Question {
    Question { shape: answer.query, variant: answer.variant }
}

/// Leaves nothing unchecked. Without files from `expect`, it makes the whole pass here.
pub fn verify(records: &mut [Record], files: &[PathBuf]) -> Result<()> {
    let read = |path| anyhow::Ok(postcard::from_bytes(&fs::read(path)?)?);
    let mut partials: Vec<Partial> =
        files.iter().map(read).collect::<Result<_>>().context("cannot read --expected")?;
    if partials.is_empty() {
        let Some(whole) = pass(records, Slice::WHOLE) else { return Ok(()) };
        partials.push(whole);
    }
    let generator = records.first().context("the record is empty")?.setup.data.history();
    let expected = Expected::new(&generator, partials, &batches(records)).map_err(|why| anyhow!(why))?;
    for Record { events, .. } in records {
        let judge = |answer: Answer| {
            let mut oldest = None;
            for version in versions(&events.commits, answer.sent_s, answer.done_s)? {
                let rows =
                    expected.answer(question(&answer), &version).context("--expected is of another run")?;
                if rows == answer.rows {
                    return Ok(None);
                }
                oldest.get_or_insert(rows);
            }
            let right = oldest.expect("there is always a version");
            let row = right.iter().zip(&answer.rows).take_while(|(right, got)| right == got).count();
            let (right, got, sql) = (right.get(row), answer.rows.get(row), question(&answer).sql(&generator));
            let what =
                format!("no version fits: row {row} of the oldest is {right:?}, got {got:?} from: {sql}");
            Ok(Some((answer.done_s, what)))
        };
        let verdicts =
            std::mem::take(&mut events.unchecked).into_par_iter().map(judge).collect::<Result<Vec<_>>>()?;
        verdicts.iter().flatten().for_each(|(at_s, what)| events.add_wrong(*at_s, what));
    }
    Ok(())
}

/// Each version as its batches, the oldest first.
fn versions(commits: &[Commit], sent_s: f64, done_s: f64) -> Result<BTreeSet<Vec<i64>>> {
    let beginnings_s =
        commits.iter().map(|commit| commit.begun_s).filter(|at_s| (sent_s..=done_s).contains(at_s));
    let mut versions = BTreeSet::new();
    for at_s in beginnings_s.chain([sent_s]) {
        let begun = commits.iter().filter(|commit| commit.begun_s <= at_s);
        let (certain, open): (Vec<&Commit>, _) =
            begun.partition(|commit| commit.visible_s.is_some_and(|s| s < at_s));
        ensure!(
            open.len() <= OVERLAPPING_MAX,
            "too many commits have an unknown outcome to check the answers"
        );
        for choice in 0..1u32 << open.len() {
            let chosen = open.iter().zip(0..).filter(|(_, n)| choice >> n & 1 == 1).map(|(commit, _)| commit);
            let mut batches: Vec<i64> = certain.iter().chain(chosen).map(|commit| commit.batch).collect();
            batches.sort_unstable();
            versions.insert(batches);
        }
    }
    Ok(versions)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::{Data, Name};

    /// Batch n is committed from second n until half a second later.
    fn commits() -> Vec<Commit> {
        (0..4).map(|n| Commit { batch: n, begun_s: n as f64, visible_s: Some(n as f64 + 0.5) }).collect()
    }

    #[test]
    fn a_commit_of_unknown_outcome_may_take_effect_after_later_ones() {
        let mut commits = commits();
        assert_eq!(versions(&commits, 2.6, 2.9).unwrap(), [vec![0, 1, 2]].into());
        commits[1].visible_s = Some(3.6);
        assert_eq!(versions(&commits, 2.6, 2.9).unwrap(), [vec![0, 1, 2], vec![0, 2]].into());
    }

    #[test]
    fn a_stale_early_gapped_or_doctored_answer_is_wrong() {
        let data = Data { workload: Name::History, scale: 0.001, seed: 1, ..Data::default() };
        let shape = berth_history::SHAPES.iter().position(|shape| shape.name == "market_by_hour").unwrap();
        let (generator, question) = (data.history(), Question { shape, variant: 0 });
        let partial = Partial::of(&generator, &[question], data.parts(&data.tables()[0]), &[0, 1, 2, 3]);
        let expected = Expected::new(&generator, vec![partial], &[0, 1, 2, 3]).unwrap();
        let at = |batches: &[i64]| expected.answer(question, batches).unwrap();
        let wrong = |rows| {
            let mut records = [Record::default()];
            (records[0].setup.data, records[0].events.commits) = (data, commits());
            records[0].events.unchecked =
                vec![Answer { query: shape, variant: 0, sent_s: 1.2, done_s: 2.2, rows }];
            verify(&mut records, &[]).unwrap();
            records[0].events.wrong
        };
        assert_eq!([at(&[0]), at(&[0, 1]), at(&[0, 1, 2])].map(wrong), [0; 3]);
        let mut doctored = at(&[0, 1]);
        doctored[0][2].as_mut().unwrap().push('0');
        assert_eq!([at(&[]), at(&[0, 1, 2, 3]), at(&[0, 2]), at(&[0, 1, 1]), doctored].map(wrong), [1; 5]);
    }
}
