//! What a borrowed join asks of the workers. Its first input is the facts, or another such join, and its second the *lender*.

use berth_exec::Blocks;

use super::{Col, ColSet, Columns, Node, Op, Scan};

/// Columns are known by their positions in the scans' batches.
pub struct Lending<'a> {
    pub facts: &'a Scan,
    pub lender: &'a Scan,
    /// Of the facts, and of the lender.
    pub keys: Vec<[usize; 2]>,
    /// Those that are read above the join, or by the lender's own operators.
    pub columns: Vec<usize>,
}

/// The one that its first inputs lead to.
pub fn scan_below(node: &Node) -> Option<&Scan> {
    match &node.op {
        Op::Scan(scan) => Some(scan),
        Op::Filter(_) | Op::Compute(_) | Op::Join(_) => scan_below(&node.inputs[0]),
        _ => None,
    }
}

impl<'a> Lending<'a> {
    /// `None` unless each key has the values of a column of its side's scan.
    pub fn of(node: &'a Node, columns: &Columns) -> Option<Lending<'a>> {
        let Op::Join(join) = &node.op else { return None };
        let (facts, lender) = (scan_below(&node.inputs[0])?, scan_below(&node.inputs[1])?);
        let pair = |(left, right): (Col, Col)| {
            Some([scanned(&node.inputs[0], left, columns)?, scanned(&node.inputs[1], right, columns)?])
        };
        let keys = join.key_columns().into_iter().map(pair).collect::<Option<_>>()?;
        let read = read_below(&node.inputs[1], node.output.iter().copied().collect());
        let lent = (0..lender.columns.len()).filter(|at| read.contains(&lender.columns[*at].0));
        Some(Lending { facts, lender, keys, columns: lent.collect() })
    }

    /// Of about so many `rows`, by the key that neighbouring facts most likely have close values of. It changes seldom as the
    /// tables grow, since each change has all columns made again.
    pub fn blocks(&self, rows: f64) -> Option<Blocks> {
        let (state, sorted_by) = (&self.lender.state, self.facts.state.table.sort_by.first());
        let offer = |(key, [ours, theirs]): (usize, &[usize; 2])| {
            let at = self.lender.columns[*theirs].1;
            let statistics =
                state.columns.get(at).filter(|_| state.table.columns[at].kind.arrow().is_integer())?;
            let merit = (sorted_by == Some(&self.facts.columns[*ours].1), statistics.distinct.max(1).ilog2());
            Some((merit, key, statistics.range?))
        };
        let (_, key, (least, greatest)) =
            self.keys.iter().enumerate().filter_map(offer).max_by_key(|it| it.0)?;
        let gap = (greatest - least) * state.buckets.len() as f64 / state.rows.max(1) as f64;
        let bits = (gap * rows).max(1.0).log2();
        // The gaps of a sequence are powers of two, as counts of buckets are. No step is near those.
        Some(Blocks { key, shift: (2 * (bits / 2.0 + 0.25).round() as u32).min(62) })
    }
}

/// The position in the scan's batches of the column whose values `column` has.
fn scanned(node: &Node, column: Col, columns: &Columns) -> Option<usize> {
    match &node.op {
        Op::Scan(scan) => scan.columns.iter().position(|(own, _)| *own == column),
        Op::Compute(values) if let Some((_, value)) = values.iter().find(|(own, _)| *own == column) => {
            scanned(&node.inputs[0], columns.unchanged(value)?, columns)
        }
        _ => scanned(node.inputs.first()?, column, columns),
    }
}

/// `needed`, and all that these filters and computations read to give that.
fn read_below(node: &Node, needed: ColSet) -> ColSet {
    let used = match &node.op {
        Op::Filter(conditions) => Col::used_by(conditions),
        Op::Compute(values) => {
            Col::used_by(values.iter().filter(|it| needed.contains(&it.0)).map(|it| &it.1))
        }
        _ => return needed,
    };
    read_below(&node.inputs[0], &needed | &used)
}
