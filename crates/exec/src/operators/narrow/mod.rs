//! Computes an expression over a chunk, without widening its columns where that can be done (journal/stored-form.md).
//!
//! Each part of the expression goes the first of three ways that is open to it:
//!
//! 1. [once for each value](per_value) of its only column, if that has a dictionary, a small range or few periods;
//! 2. [in narrow integers](exact), if the operands' ranges prove that nothing overflows, or else in [128 bits](long);
//! 3. the *general* way: DataFusion computes it, over the columns that it reads, in Arrow.
//!
//! A part's *reach* is the rows that need its value, such as those that take its branch of a CASE.
//!
//! Invariant: only the general way fails, and only for a row in reach. The others give up instead.

mod bins;
mod exact;
mod grains;
mod long;
mod node;
mod per_value;

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{not, take};
use arrow::datatypes::SchemaRef;
use berth_columns::{Chunk, Coded, Column, Width, bits, each_width};
use berth_sql::functions::aggregate::histogram::bins_of;
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;

pub(super) use self::exact::Exact;
use self::exact::scale_of;
pub(super) use self::grains::{is_timestamp, refine};
use self::node::{Node, Operation};
pub(super) use self::per_value::Memos;
use super::{Expr, evaluate_over};

/// For fewer rows, the general way is as quick.
pub(super) const ROWS_MIN: usize = 96;

pub(super) struct Program {
    pub expr: Expr,
    schema: SchemaRef,
    /// Most plans never see enough rows to need it.
    root: OnceLock<Box<Node>>,
}

/// `None` is all rows.
type Reach<'a> = Option<&'a BooleanBuffer>;

struct Evaluation<'a> {
    chunk: &'a Chunk,
    memos: &'a mut Memos,
}

impl Program {
    pub fn new(expr: Expr, schema: &SchemaRef) -> Program {
        Program { expr, schema: schema.clone(), root: OnceLock::new() }
    }

    /// Rows out of `reach` have any value.
    pub fn evaluate(&self, chunk: &Chunk, reach: Reach, memos: &mut Memos) -> Result<Column> {
        Evaluation { chunk, memos }.value(self.root()?, reach)
    }

    /// The rows of which it is true.
    pub fn truths(&self, chunk: &Chunk, memos: &mut Memos) -> Result<BooleanBuffer> {
        Evaluation { chunk, memos }.truths(self.root()?, None)
    }

    fn root(&self) -> Result<&Node> {
        match self.root.get() {
            Some(root) => Ok(root),
            None => Node::root(&self.expr, &self.schema).map(|root| &**self.root.get_or_init(|| root.into())),
        }
    }
}

impl Evaluation<'_> {
    fn value(&mut self, node: &Node, reach: Reach) -> Result<Column> {
        self.attempt(node, reach)?.map_or_else(|| self.general(node, reach).map(Column::Plain), Ok)
    }

    fn attempt(&mut self, node: &Node, reach: Reach) -> Result<Option<Column>> {
        self.per_value(node)?.map_or_else(|| self.operate(node, reach), |column| Ok(Some(column)))
    }

    fn per_value(&mut self, node: &Node) -> Result<Option<Column>> {
        node.function.as_ref().map_or(Ok(None), |function| function.apply(self.chunk, self.memos))
    }

    fn exact(&mut self, node: &Node, reach: Reach) -> Result<Option<Exact>> {
        Ok(self.attempt(node, reach)?.and_then(Exact::of))
    }

    fn both(&mut self, [left, right]: &[Node; 2], reach: Reach) -> Result<Option<(Exact, Exact)>> {
        let Some(left) = self.exact(left, reach)? else { return Ok(None) };
        Ok(self.exact(right, reach)?.map(|right| (left, right)))
    }

    /// `None` if the numbers are too large. Then so they are for the arithmetic around it, which goes the general way
    /// as a whole.
    fn operate(&mut self, node: &Node, reach: Reach) -> Result<Option<Column>> {
        let (rows, plain) = (self.chunk.rows, |truths: BooleanArray| Column::Plain(Arc::new(truths)));
        Ok(match &node.operation {
            Operation::Column(at) => Some(self.chunk.columns[*at].clone()),
            Operation::Number(units, scale) => Exact::constant(*units, *scale, rows).into_column(&node.kind),
            Operation::Constant(value) => Some(Column::Coded(Coded::constant(value.clone(), rows))),
            Operation::Convert(operand) => {
                self.exact(operand, reach)?.and_then(|it| it.into_column(&node.kind))
            }
            Operation::Round(operand) => self
                .exact(operand, reach)?
                .and_then(|it| it.rounded(scale_of(&node.kind))?.into_column(&node.kind)),
            Operation::ToFloat(operand) => {
                self.exact(operand, reach)?.and_then(|it| it.to_floats()).map(Column::Plain)
            }
            Operation::Arithmetic(narrow, long, operands) => {
                let Some(a) = self.attempt(&operands[0], reach)? else { return Ok(None) };
                let Some(b) = self.attempt(&operands[1], reach)? else { return Ok(None) };
                let narrow = || narrow(Exact::of(a.clone())?, Exact::of(b.clone())?)?.into_column(&node.kind);
                narrow().or_else(|| (*long)?(&a, &b))
            }
            Operation::Floor(operand) => {
                self.exact(operand, reach)?.and_then(|it| it.floor()?.into_column(&node.kind))
            }
            Operation::ToWhole(operand) => self.attempt(operand, reach)?.and_then(|column| match column {
                Column::Long(_) => Some(column),
                narrow => Exact::of(narrow)?.rounded(0)?.into_column(&node.kind),
            }),
            Operation::Bin(number, origin, scale) => {
                Some(Column::Plain(bins_of(&self.value(number, reach)?.to_arrow(), *origin, *scale)))
            }
            Operation::Digest(operand) => Some(long::digests(&self.value(operand, reach)?)?),
            Operation::BitsOfDigits(bits, digits) => {
                Some(Column::Plain(match self.value(digits, reach)? {
                    Column::Long(digests) => bits.of(&digests),
                    _ => self.general(node, reach)?,
                }))
            }
            Operation::Compare(how, operands) => {
                self.both(operands, reach)?.and_then(|(a, b)| a.compare(*how, b)).map(plain)
            }
            Operation::IsNull(wanted, operand) => Some(plain(match self.value(operand, reach)?.nulls() {
                None => bits::all(!wanted, rows).into(),
                Some(nulls) if *wanted => (!nulls.inner()).into(),
                Some(nulls) => nulls.into_inner().into(),
            })),
            Operation::Not(operand) => {
                Some(plain(not(as_boolean_array(&self.value(operand, reach)?.to_arrow())?)?))
            }
            Operation::Case(branches) if Exact::holds(&node.kind) => {
                self.case(branches, reach, Self::exact)?.and_then(|it| it.into_column(&node.kind))
            }
            Operation::Case(branches) => self.case_of_entries(branches, reach)?,
            Operation::And(_) | Operation::Or(_) | Operation::General => {
                Some(Column::Plain(self.general(node, reach)?))
            }
        })
    }

    /// NULL is false. So it is inside AND and OR, which then come out true for the same rows.
    fn truths(&mut self, node: &Node, reach: Reach) -> Result<BooleanBuffer> {
        if let Some(column) = self.per_value(node)? {
            return truths_of(&column);
        }
        let (Operation::And(sides) | Operation::Or(sides)) = &node.operation else {
            let column = self.operate(node, reach)?;
            return truths_of(&column.map_or_else(|| self.general(node, reach).map(Column::Plain), Ok)?);
        };
        let (left, is_and) = (self.truths(&sides[0], reach)?, matches!(node.operation, Operation::And(_)));
        let open = within(if is_and { left.clone() } else { !&left }, reach);
        if open.count_set_bits() == 0 {
            return Ok(left);
        }
        let right = self.truths(&sides[1], Some(&open))?;
        Ok(if is_and { &left & &right } else { &left | &right })
    }

    /// The last branch has no condition. `compute` gives a branch's value.
    fn case(
        &mut self,
        branches: &[(Option<Node>, Node)],
        reach: Reach,
        mut compute: impl FnMut(&mut Self, &Node, Reach) -> Result<Option<Exact>>,
    ) -> Result<Option<Exact>> {
        let (mut open, mut chosen) = (reach.cloned(), None::<Exact>);
        for (when, then) in branches {
            let taken = match when {
                Some(when) => within(self.truths(when, open.as_ref())?, open.as_ref()),
                None => open.clone().expect("a CASE has a WHEN"),
            };
            if taken.count_set_bits() > 0 {
                chosen = compute(self, then, Some(&taken))?.and_then(|value| match chosen {
                    Some(others) => value.or_else(&taken, others),
                    None => Some(value),
                });
                if chosen.is_none() {
                    break;
                }
            }
            if open.insert(within(!&taken, open.as_ref())).count_set_bits() == 0 {
                break;
            }
        }
        Ok(chosen)
    }

    /// It picks each row's place among the values of all branches, end to end. A constant is there once.
    fn case_of_entries(&mut self, branches: &[(Option<Node>, Node)], reach: Reach) -> Result<Option<Column>> {
        let (rows, mut values, mut count) = (self.chunk.rows, Vec::new(), 0);
        let places = self.case(branches, reach, |own, then, reach| {
            let (entries, places) = match &then.operation {
                Operation::Constant(value) => {
                    (value.clone(), Some(Exact::constant(Some(count.into()), 0, rows)))
                }
                _ => {
                    let places = arrow::array::Int32Array::from_iter_values(count..count + rows as i32);
                    (own.value(then, reach)?.to_arrow(), Exact::of(Column::Plain(Arc::new(places))))
                }
            };
            count += entries.len() as i32;
            values.push(entries);
            Ok(places)
        })?;
        let Some(places) = places else { return Ok(None) };
        let entries = arrow::compute::concat(&Vec::from_iter(values.iter().map(AsRef::as_ref)))?;
        let coded = Coded { codes: places.units.map(|place| place as u32).into(), entries, nulls: None };
        Ok(Some(if count as usize == values.len() {
            Column::Coded(coded)
        } else {
            Column::Plain(coded.to_arrow())
        }))
    }

    fn general(&self, node: &Node, reach: Reach) -> Result<ArrayRef> {
        let Chunk { columns, rows } = self.chunk;
        let of_all =
            || evaluate_over(&node.expr, node.columns.iter().map(|at| (*at, columns[*at].to_arrow())), *rows);
        let Some(reach) = reach.filter(|reach| reach.count_set_bits() < *rows) else { return of_all() };
        if node.is_cheap
            && let Ok(values) = of_all()
        {
            return Ok(values);
        }
        let picked = UInt32Array::from(bits::positions(reach));
        if picked.is_empty() {
            return Ok(new_null_array(&node.kind, *rows));
        }
        let read = node.columns.iter().map(|at| Ok((*at, columns[*at].take(&picked)?.to_arrow())));
        let values = evaluate_over(&node.expr, read.collect::<Result<Vec<_>>>()?, picked.len())?;
        let mut places = vec![0; *rows];
        picked.values().iter().zip(0..).for_each(|(row, place)| places[*row as usize] = place);
        Ok(take(&values, &UInt32Array::new(places.into(), Some(reach.clone().into())), None)?)
    }
}

pub(super) fn within(rows: BooleanBuffer, reach: Reach) -> BooleanBuffer {
    reach.map(|reach| &rows & reach).unwrap_or(rows)
}

/// NULL is false.
pub(super) fn truths_of(column: &Column) -> Result<BooleanBuffer> {
    let Column::Coded(Coded { codes, entries, nulls }) = column else {
        let values = column.to_arrow();
        if values.data_type().is_null() {
            return Ok(bits::all(false, values.len()));
        }
        return Ok(within(as_boolean_array(&values)?.values().clone(), values.nulls().map(|it| it.inner())));
    };
    let passing = within(entries.as_boolean().values().clone(), entries.nulls().map(|it| it.inner()));
    let truths = match (passing.count_set_bits(), &bits::words(&passing)[..]) {
        (count, _) if count == 0 || count == entries.len() => bits::all(count > 0, codes.rows()),
        (_, &[word]) if entries.len() <= 32 => each_width!(codes, codes => {
            bits::test(codes, move |code| (word as u32).wrapping_shr(code.wide() as u32) & 1 != 0)
        }),
        (_, words) => each_width!(codes, codes => {
            bits::test(codes, move |code| words[code.wide() as usize / 64] >> (code.wide() % 64) & 1 != 0)
        }),
    };
    Ok(within(truths, nulls.as_ref().map(|it| it.inner())))
}
