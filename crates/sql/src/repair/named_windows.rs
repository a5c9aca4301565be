//! Writes out the windows that build on a named one, as in `OVER (w ORDER BY x)`.
//!
//! Upstream bug: the name is ignored, and with it the PARTITION BY of `w`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, NamedWindowDefinition, NamedWindowExpr, Query, Select, SetExpr, VisitMut, WindowSpec, WindowType,
};

use crate::ast::folded;
use crate::walk::each_expression_mut;

/// Call it once its subqueries have had their turn, since their names are their own.
pub fn in_select(select: &mut Select) {
    for position in 0..select.named_window.len() {
        let (earlier, rest) = select.named_window.split_at_mut(position);
        if let NamedWindowExpr::WindowSpec(window) = &mut rest[0].1 {
            inherit(window, earlier);
        }
    }
    write_out(&mut select.projection, &select.named_window);
    write_out(&mut select.qualify, &select.named_window);
}

pub fn in_order(query: &mut Query) {
    if let SetExpr::Select(select) = query.body.as_ref() {
        write_out(&mut query.order_by, &select.named_window);
    }
}

fn write_out(tree: &mut impl VisitMut, named: &[NamedWindowDefinition]) {
    let _ = each_expression_mut(tree, |expr| {
        // DataFusion looks up a name that stands alone, but not in ORDER BY.
        if let Expr::Function(call) = expr
            && let Some(WindowType::NamedWindow(name)) = &call.over
        {
            let window_name = Some(name.clone());
            let window =
                WindowSpec { window_name, partition_by: vec![], order_by: vec![], window_frame: None };
            call.over = Some(WindowType::WindowSpec(window));
        }
        if let Expr::Function(call) = expr
            && let Some(WindowType::WindowSpec(window)) = &mut call.over
        {
            inherit(window, named);
            // DataFusion reports a name that is not defined, if it stands alone.
            if let Some(unknown) = window.window_name.take() {
                call.over = Some(WindowType::NamedWindow(unknown));
            }
        }
        ControlFlow::<()>::Continue(())
    });
}

fn inherit(window: &mut WindowSpec, named: &[NamedWindowDefinition]) {
    let Some(name) = window.window_name.as_ref().map(folded) else { return };
    let base = named.iter().find(|NamedWindowDefinition(other, _)| folded(other) == name);
    if let Some(NamedWindowDefinition(_, NamedWindowExpr::WindowSpec(base))) = base {
        window.window_name.clone_from(&base.window_name);
        window.partition_by.splice(..0, base.partition_by.iter().cloned());
        window.order_by.splice(..0, base.order_by.iter().cloned());
        window.window_frame = window.window_frame.take().or_else(|| base.window_frame.clone());
    }
}
