//! The answers to expect of many questions, at any version, from one pass over the generated rows.
//!
//! ```text
//! parts 0..k  --Partial::of--\
//! parts k..n  --Partial::of---+--> Expected --answer(question, the feed's batches in a version)--> rows
//! ```
//!
//! The pass holds one part for each thread, and one state for each question, whatever the scale.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::evaluate::{Chunk, State};
use crate::generator::Generator;
use crate::query::Query;
use crate::shapes::Question;

/// What a run of parts contributes to each question.
#[derive(Serialize, Deserialize)]
pub struct Partial {
    parts: Range<usize>,
    states: BTreeMap<Question, State>,
}

impl Partial {
    /// Uses every core. It leaves out the orders that `batches` change.
    pub fn of(generator: &Generator, questions: &[Question], parts: Range<usize>, batches: &[i64]) -> Self {
        let changed: HashSet<i64> = batches.iter().flat_map(|batch| generator.changed_ids(*batch)).collect();
        let work: Vec<(Query, Mutex<State>)> =
            questions.iter().map(|question| (question.query(generator), Mutex::default())).collect();
        parts.clone().into_par_iter().for_each(|part| {
            let ids = generator.part_ids(part).filter(|id| !changed.contains(id));
            let chunk = Chunk::new(generator, ids.map(|id| generator.order(id)).collect());
            for (query, total) in &work {
                if let Some(state) = chunk.evaluate(query) {
                    total.lock().merge(query, &state);
                }
            }
        });
        let states = work.into_iter().map(|(_, state)| state.into_inner());
        Self { parts, states: questions.iter().copied().zip(states).collect() }
    }
}

pub struct Expected {
    generator: Generator,
    questions: BTreeMap<Question, Contributions>,
}

struct Contributions {
    query: Query,
    loaded: State,
    /// By batch, for those that have any.
    fed: BTreeMap<i64, State>,
    /// Likewise, of the orders that it changes as they are without it.
    unchanged: BTreeMap<i64, State>,
}

impl Expected {
    /// Fails unless the partials cover every part once, for the same questions.
    pub fn new(
        generator: &Generator,
        mut partials: Vec<Partial>,
        batches: &[i64],
    ) -> Result<Self, &'static str> {
        partials.sort_by_key(|partial| (partial.parts.start, partial.parts.end));
        let parts = partials.iter().flat_map(|partial| partial.parts.clone());
        if !parts.eq(0..generator.order_parts()) {
            return Err("the partial answers do not cover every part of the data once");
        }
        if partials.iter().any(|partial| !partial.states.keys().eq(partials[0].states.keys())) {
            return Err("the partial answers are of different runs");
        }
        let contributions = |(&question, _): (&Question, _)| {
            let (query, mut loaded) = (question.query(generator), State::default());
            partials.iter().for_each(|partial| loaded.merge(&query, &partial.states[&question]));
            (question, Contributions { query, loaded, fed: BTreeMap::new(), unchanged: BTreeMap::new() })
        };
        let mut questions: Vec<_> = partials[0].states.par_iter().map(contributions).collect();
        let share = questions.len().div_ceil(rayon::current_num_threads()).max(1);
        questions.par_chunks_mut(share).for_each(|questions| {
            for &batch in batches {
                let (mut rows, changed) =
                    (generator.order_rows(generator.batch_ids(batch)), generator.changed_ids(batch));
                rows.extend(changed.iter().filter_map(|id| generator.changed(*id)));
                let chunk = Chunk::new(generator, rows);
                let before = Chunk::new(generator, changed.iter().map(|id| generator.order(*id)).collect());
                for (_, each) in &mut *questions {
                    each.fed.extend(chunk.evaluate(&each.query).map(|state| (batch, state)));
                    each.unchanged.extend(before.evaluate(&each.query).map(|state| (batch, state)));
                }
            }
        });
        Ok(Self { generator: *generator, questions: questions.into_iter().collect() })
    }

    /// At the version that has the loaded rows and these batches, which ascend. None for a question that the pass left out.
    pub fn answer(&self, question: Question, batches: &[i64]) -> Option<Vec<Vec<Option<String>>>> {
        let Contributions { query, loaded, fed, unchanged } = self.questions.get(&question)?;
        let mut state = loaded.clone();
        batches.iter().flat_map(|batch| fed.get(batch)).for_each(|batch| state.merge(query, batch));
        let absent = unchanged.iter().filter(|(batch, _)| batches.binary_search(batch).is_err());
        absent.for_each(|(_, orders)| state.merge(query, orders));
        Some(state.answer(&self.generator, query))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SHAPES;

    #[test]
    fn a_divided_pass_gives_the_same_answers_and_must_be_whole() {
        let generator = Generator::new(0.0015, 1, 14);
        let questions: Vec<_> = (0..SHAPES.len()).map(|shape| Question { shape, variant: 7 }).collect();
        let expected = |slices: &[(usize, usize)]| {
            let partials =
                slices.iter().map(|&(start, end)| Partial::of(&generator, &questions, start..end, &[0]));
            Expected::new(&generator, partials.collect(), &[0])
        };
        let (whole, divided) = (expected(&[(0, 3)]).unwrap(), expected(&[(1, 3), (0, 1)]).unwrap());
        assert!(questions.iter().all(|&each| whole.answer(each, &[0]) == divided.answer(each, &[0])));
        assert!(expected(&[(0, 2)]).is_err() && expected(&[(0, 2), (1, 3)]).is_err());
    }
}
