//! OVER and WINDOW clauses.

use crate::ast::folded;
use berth_types::{Code, Error, Result};
use datafusion::sql::sqlparser::ast;

use super::{Binder, Place, unsupported};
use crate::tree::{Aggregate, Expr, Frame, FrameBound, FrameUnits, Kind, SortKey, Window};
use crate::types::{Base, Context, Type};

impl Binder<'_> {
    pub(super) fn name_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let name = folded(name);
            if self.level.windows.iter().any(|(earlier, _)| *earlier == name) {
                return Err(windowing(format!("window \"{name}\" is already defined")));
            }
            let window = match definition {
                ast::NamedWindowExpr::NamedWindow(other) => self.window_called(other)?.clone(),
                ast::NamedWindowExpr::WindowSpec(window) => self.written_out(window)?,
            };
            self.level.windows.push((name, window));
        }
        Ok(())
    }

    fn window_called(&self, name: &ast::Ident) -> Result<&ast::WindowSpec> {
        let name = folded(name);
        let found = self.level.windows.iter().find_map(|(own, window)| (*own == name).then_some(window));
        found.ok_or_else(|| Code::UndefinedObject.error(format!("window \"{name}\" does not exist")))
    }

    /// With the clauses of the window that it builds on.
    fn written_out(&self, window: &ast::WindowSpec) -> Result<ast::WindowSpec> {
        let Some(name) = &window.window_name else { return Ok(window.clone()) };
        let base = self.window_called(name)?;
        if !self.is_earlier() {
            let name = folded(name);
            if !window.partition_by.is_empty() {
                return Err(windowing(format!("cannot override PARTITION BY clause of window \"{name}\"")));
            }
            if !window.order_by.is_empty() && !base.order_by.is_empty() {
                return Err(windowing(format!("cannot override ORDER BY clause of window \"{name}\"")));
            }
            if base.window_frame.is_some() {
                return Err(windowing(format!(
                    "cannot copy window \"{name}\" because it has a frame clause"
                )));
            }
        }
        Ok(ast::WindowSpec {
            window_name: None,
            partition_by: [&base.partition_by[..], &window.partition_by].concat(),
            order_by: [&base.order_by[..], &window.order_by].concat(),
            window_frame: window.window_frame.clone().or_else(|| base.window_frame.clone()),
        })
    }

    pub(super) fn window(
        &mut self,
        call: Aggregate,
        ignores_nulls: bool,
        over: &ast::WindowType,
    ) -> Result<Window> {
        let written = match over {
            ast::WindowType::NamedWindow(name) => self.window_called(name)?.clone(),
            ast::WindowType::WindowSpec(window) => self.written_out(window)?,
        };
        let partition = written.partition_by.iter().map(|key| self.typed(key)).collect::<Result<Vec<_>>>()?;
        partition.iter().try_for_each(|key| self.groupable(key.of))?;
        let order = self.sort_keys(&written.order_by)?;
        let frame = match &written.window_frame {
            Some(frame) => self.frame(frame, &order)?,
            None => Frame::DEFAULT,
        };
        Ok(Window { call, ignores_nulls, partition, order, frame })
    }

    fn frame(&mut self, frame: &ast::WindowFrame, order: &[SortKey]) -> Result<Frame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let units = match frame.units {
            ast::WindowFrameUnits::Rows => FrameUnits::Rows,
            ast::WindowFrameUnits::Range => FrameUnits::Range,
            ast::WindowFrameUnits::Groups => FrameUnits::Groups,
        };
        let end = frame.end_bound.as_ref().unwrap_or(&CurrentRow);
        let fault = match (&frame.start_bound, end) {
            (Following(None), _) => Some("frame start cannot be UNBOUNDED FOLLOWING"),
            (_, Preceding(None)) => Some("frame end cannot be UNBOUNDED PRECEDING"),
            (CurrentRow, Preceding(_)) => Some("frame starting from current row cannot have preceding rows"),
            (Following(_), Preceding(_) | CurrentRow) => {
                Some("frame starting from following row cannot have preceding rows")
            }
            _ if units == FrameUnits::Groups && order.is_empty() => {
                Some("GROUPS mode requires an ORDER BY clause")
            }
            _ => None,
        };
        fault.map_or(Ok(()), |fault| Err(windowing(fault)))?;
        let mut bound = |bound: &ast::WindowFrameBound| {
            let mut offset = |offset: &Option<Box<ast::Expr>>| {
                offset.as_ref().map(|it| self.offset(it, units, order)).transpose()
            };
            Ok::<_, Error>(match bound {
                Preceding(distance) => FrameBound::Preceding(offset(distance)?),
                CurrentRow => FrameBound::CurrentRow,
                Following(distance) => FrameBound::Following(offset(distance)?),
            })
        };
        Ok(Frame { units, start: bound(&frame.start_bound)?, end: bound(end)? })
    }

    /// In a RANGE its type follows from that of the one sort key.
    fn offset(&mut self, written: &ast::Expr, units: FrameUnits, order: &[SortKey]) -> Result<Expr> {
        let name = units.sql();
        // The parser takes each quoted offset for an interval.
        let written = match written {
            ast::Expr::Interval(ast::Interval { value, leading_field: None, .. })
                if !order
                    .first()
                    .is_some_and(|key| units == FrameUnits::Range && is_temporal(key.value.of)) =>
            {
                value
            }
            other => other,
        };
        let value = self.at(Place::plain("a window frame"), |binder| binder.expr(written))?;
        let offset = match order {
            _ if units != FrameUnits::Range => self.expect(value, Type::INT8, name)?,
            [SortKey { value: Expr { of: key, .. }, .. }] => {
                let refusal = |more: String| {
                    let message = format!(
                        "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {key}{more}"
                    );
                    Err(Code::Unsupported.error(message))
                };
                let wanted = match key.base {
                    _ if key.is_array() => return refusal(String::new()),
                    Base::Int2 | Base::Int4 | Base::Int8 => Type::INT8,
                    Base::Float4 | Base::Float8 => Type::FLOAT8,
                    Base::Numeric => Type::NUMERIC,
                    _ if is_temporal(*key) => Type::INTERVAL,
                    _ => return refusal(String::new()),
                };
                match value.of() {
                    Some(given) if !given.casts_to(wanted, Context::Implicit) => {
                        return refusal(format!(" and offset type {given}"));
                    }
                    _ => self.coerce(value, wanted, Context::Implicit)?,
                }
            }
            _ => {
                return Err(windowing(
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column",
                ));
            }
        };
        if offset.any(&|part| matches!(part.kind, Kind::Column(id) if id.0 >= self.level.first_column)) {
            return Err(
                Code::InvalidColumnReference.error(format!("argument of {name} must not contain variables"))
            );
        }
        if offset.any(&|part| matches!(part.kind, Kind::Column(_) | Kind::Subquery(..))) {
            return Err(unsupported("an outer column or a subquery as the offset of a window frame"));
        }
        Ok(offset)
    }
}

fn is_temporal(of: Type) -> bool {
    matches!(of.base, Base::Date | Base::Time | Base::Timestamp | Base::Timestamptz | Base::Interval)
}

fn windowing(message: impl Into<String>) -> Error {
    Code::Windowing.error(message)
}
