//! A join whose condition asks for one bit of the build row: `(bitmap >> position) & 1 = 1`.
//!
//! The planner sends a large dimension in that form. If no two rows with one key have a bit in common, a probe row has
//! one partner at most, and is looked up. Otherwise the condition is tested pair by pair, as any other is.

use arrow::datatypes::DataType;
use berth_columns::{Chunk, simd};
use berth_sql::functions::number::bits::SHIFT_RIGHT;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};

use super::columns::{BUILD, Columns, PROBE};
use super::table::{JoinTable, without_nulls};
use crate::operators::fast_paths::bare;
use crate::operators::{Expr, whole_number};

/// Each row of the longest chain costs a pass over all probe rows.
const CHAIN_MAX: usize = 16;

pub(super) struct Bitmaps {
    /// By link: a build row's bitmap, and the link after it. A search stays at link zero, which has every bit.
    bitmaps: Vec<u64>,
    next: Vec<u32>,
    longest_chain: usize,
    /// The probe side's column.
    positions: usize,
}

impl Bitmaps {
    /// `table` is of the `build` rows. It asks `may_take` for its bytes.
    pub fn new(
        (condition, columns): &(Expr, Columns),
        build: &Chunk,
        table: &JoinTable,
        may_take: impl FnOnce(usize) -> bool,
    ) -> Option<Bitmaps> {
        let [(BUILD, at), (PROBE, positions)] = tested_bit(condition)?.map(|at| columns.sources[at]) else {
            return None;
        };
        let bytes = build.rows * (size_of::<u64>() + size_of::<u32>());
        let values = build.columns[at].to_numbers()?;
        if values.kind != DataType::Int64 || values.nulls.is_some() || !table.is_dense() || !may_take(bytes) {
            return None;
        }
        let bitmaps = [vec![u64::MAX], values.map(|bitmap| bitmap as u64)].concat();
        let (mut next, mut longest_chain) = (vec![0; bitmaps.len()], 0);
        for chain in table.chains() {
            let (mut seen, mut last) = (0, None);
            for (link, length) in chain.map(|row| row as usize + 1).zip(1..) {
                if seen & bitmaps[link] != 0 || length > CHAIN_MAX {
                    return None;
                }
                if let Some(before) = last.replace(link) {
                    next[before] = link as u32;
                }
                (seen, longest_chain) = (seen | bitmaps[link], longest_chain.max(length));
            }
        }
        Some(Bitmaps { bitmaps, next, longest_chain, positions })
    }

    /// Moves each of `links` from the first build row with its row's key to the one that has its bit, or to zero.
    pub fn follow(&self, mut links: Vec<u32>, rows: &Chunk) -> Vec<u32> {
        let positions = rows.columns[self.positions].to_numbers().expect("a shift is by an integer");
        let shifts = positions.map(|position| position as u8);
        let mut are_set = vec![false; links.len()];
        for links_left in (0..self.longest_chain).rev() {
            simd!({
                let (bitmaps, next) = (&self.bitmaps[..], &self.next[..self.bitmaps.len()]);
                let last = bitmaps.len().checked_sub(1).expect("it has link zero");
                for ((is_set, link), shift) in are_set.iter_mut().zip(&links).zip(&shifts) {
                    *is_set = bitmaps[(*link as usize).min(last)].wrapping_shr((*shift).into()) & 1 == 1;
                }
                for (link, is_set) in links.iter_mut().zip(&are_set) {
                    let after = if links_left > 0 { next[(*link as usize).min(last)] } else { 0 };
                    *link = std::hint::select_unpredictable(*is_set, *link, after);
                }
            });
        }
        without_nulls(links, &positions.nulls)
    }
}

/// The columns of the bitmap and of the position.
fn tested_bit(condition: &Expr) -> Option<[usize; 2]> {
    fn beside_one(expr: &Expr, operator: Operator) -> Option<&Expr> {
        let binary = bare(expr).downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == operator)?;
        (whole_number(bare(binary.right()).downcast_ref::<Literal>()?.value())? == 1).then(|| binary.left())
    }
    let shifted = beside_one(beside_one(condition, Operator::Eq)?, Operator::BitwiseAnd)?;
    let call =
        bare(shifted).downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == SHIFT_RIGHT.name)?;
    let column = |at: usize| Some(call.args()[at].downcast_ref::<Column>()?.index());
    Some([column(0)?, column(1)?])
}
