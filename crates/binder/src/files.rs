//! Calls of `read_parquet` and its kin. Their files decide their columns, so a session finds the calls and looks at the
//! files before the statement is bound.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use berth_types::{Code, FileCall, FileFormat, FileTable, Result};
use datafusion::logical_expr::TableSource;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};

use crate::ast::folded;
use crate::parse::skim::{self, Lexeme};
use crate::parse::with_expression;

/// It is parsed where no budget watches that.
const CALL_BYTES_MAX: usize = 128 << 10;

/// A [`FileTable`], as DataFusion knows it.
#[derive(Debug)]
pub struct FileSource {
    /// Among the statement's.
    pub number: usize,
    pub table: Arc<FileTable>,
    schema: SchemaRef,
}

impl FileSource {
    pub fn new(number: usize, table: Arc<FileTable>) -> FileSource {
        let fields =
            Vec::from_iter(table.columns.iter().map(|it| Field::new(&it.name, it.kind.arrow(), true)));
        FileSource { number, table, schema: Arc::new(Schema::new(fields)) }
    }
}

impl TableSource for FileSource {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// One for each such name before a parenthesis. None if that is no proper call, which binding then reports.
pub fn calls_in(sql: &str) -> impl Iterator<Item = Option<FileCall>> {
    let mut lexemes = skim::lexemes(sql).peekable();
    std::iter::from_fn(move || {
        loop {
            let (Lexeme::Word(name) | Lexeme::Quoted(name), start) = lexemes.next()? else { continue };
            let Some(format) = FileFormat::read_by(name)
                .filter(|_| matches!(lexemes.peek(), Some((Lexeme::Symbol(b'('), _))))
            else {
                continue;
            };
            // Constants have no parentheses.
            let end = lexemes
                .find(|(lexeme, _)| *lexeme == Lexeme::Symbol(b')'))
                .map_or(sql.len(), |(_, place)| place.end);
            let of_call = |parsed| match parsed {
                Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
                    Ok(call(format, &list.args).ok())
                }
                _ => Ok(None),
            };
            let text = Some(&sql[start.start..end]).filter(|text| text.len() <= CALL_BYTES_MAX);
            return Some(text.and_then(|text| with_expression(text, of_call).ok()?));
        }
    })
}

/// Its errors quote no argument, as that may be a key.
pub(crate) fn call(format: FileFormat, arguments: &[FunctionArg]) -> Result<FileCall> {
    let constant = |value: &Expr| match value {
        Expr::Value(value) => match &value.value {
            Value::Number(..) | Value::Boolean(_) => Some(value.to_string()),
            other => other.clone().into_string(),
        },
        _ => None,
    };
    let option = |argument: &FunctionArg| match argument {
        FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
        | FunctionArg::ExprNamed {
            name: Expr::Identifier(name), arg: FunctionArgExpr::Expr(value), ..
        } => Some((folded(name), constant(value)?)),
        FunctionArg::ExprNamed { name: Expr::Value(name), arg: FunctionArgExpr::Expr(value), .. }
            if name.value == Value::Null =>
        {
            Some(("null".to_owned(), constant(value)?))
        }
        // As DuckDB's users write it.
        FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp {
            left,
            op: BinaryOperator::Eq,
            right,
        })) => match &**left {
            Expr::Identifier(name) => Some((folded(name), constant(right)?)),
            _ => None,
        },
        _ => None,
    };
    let read = || {
        let (FunctionArg::Unnamed(FunctionArgExpr::Expr(place)), rest) = arguments.split_first()? else {
            return None;
        };
        let options = rest
            .iter()
            .map(option)
            .collect::<Option<BTreeMap<_, _>>>()
            .filter(|all| all.len() == rest.len())?;
        Some(FileCall { format, place: constant(place)?, options })
    };
    read().ok_or_else(improper_call)
}

pub fn improper_call() -> berth_types::Error {
    Code::Unsupported.error(
        "files decide the columns, so their place and each option must be one constant, and no parameter: write it as \
         read_csv('/lake/ports', delimiter => ';')",
    )
}
