//! Lowers a call by its line, and has what most lowerings are made of.

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use berth_sql::literals::Zone;
use berth_sql::session::SESSION;
use datafusion::common::{Result, internal_datafusion_err, internal_err, not_impl_err};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Expr, Operator, ReturnFieldArgs, ScalarUDF, binary_expr, cast, lit};
use datafusion::scalar::ScalarValue;

use super::{Call, Function, Lowering, Slot, Value, array_form, item_form};
use crate::types::{Base, Type};

/// Of anything but a function that returns a set.
pub fn lower_call(
    function: &'static Function,
    arguments: Vec<Value>,
    result: Type,
    order: Option<SortOptions>,
    zone: &Zone,
) -> Result<Value> {
    let call = Call::new(function, arguments, result, order, zone)?;
    match function.lowering {
        Lowering::Kernel(name) => call.kernel(name),
        Lowering::Scalar(lower)
        | Lowering::Aggregate(lower)
        | Lowering::OrderedSet(lower)
        | Lowering::Window(lower) => lower(call),
        Lowering::Set(_) => not_impl_err!("{}, which returns a set, in this place", function.name),
        Lowering::Missing => not_impl_err!("{} of these types", function.name),
    }
}

/// A list for each of its columns, whose items are the rows.
pub fn lower_set(
    function: &'static Function,
    arguments: Vec<Value>,
    result: Type,
    zone: &Zone,
) -> Result<Vec<Value>> {
    match function.lowering {
        Lowering::Set(lower) => lower(Call::new(function, arguments, result, None, zone)?),
        _ => internal_err!("{} returns no set", function.name),
    }
}

impl<'a> Call<'a> {
    fn new(
        function: &'static Function,
        mut arguments: Vec<Value>,
        result: Type,
        order: Option<SortOptions>,
        zone: &'a Zone,
    ) -> Result<Call<'a>> {
        let is_polymorphic = |at: usize| {
            !matches!(function.arguments.get(at).or(function.arguments.last()), Some(Slot::Is(_) | Slot::Any))
        };
        let peers = Vec::from_iter((0..arguments.len()).filter(|at| is_polymorphic(*at)));
        if peers.len() > 1 && arguments[peers[0]].of.base == Base::Numeric {
            let forms = Vec::from_iter(
                peers
                    .iter()
                    .map(|at| &arguments[*at])
                    .filter(|it| !it.is_null())
                    .map(|it| item_form(&it.form)),
            );
            let item = super::common_form(Type::NUMERIC, &forms);
            for at in peers {
                let form = array_form(item.clone(), arguments[at].of.dimensions);
                arguments[at] = super::in_form(arguments[at].clone(), &form)?;
            }
        }
        Ok(Call { function, arguments, result, order, zone })
    }

    /// Takes the arguments out of the call.
    pub fn take<const N: usize>(&mut self) -> Result<[Value; N]> {
        let arguments = std::mem::take(&mut self.arguments);
        arguments.try_into().map_err(|_| internal_datafusion_err!("{} takes {N} values", self.function.name))
    }

    pub fn exprs<const N: usize>(&mut self) -> Result<[Expr; N]> {
        Ok(self.take()?.map(|value| value.expr))
    }

    /// `expr` has the form of the result's type.
    pub fn gives(&self, expr: Expr) -> Result<Value> {
        Ok(Value::new(expr, self.result))
    }

    /// As the result, cast to the form of its type. A numeric keeps the form that it has.
    pub fn gives_value(&self, value: Value) -> Result<Value> {
        Ok(value.typed(self.result))
    }

    /// The scalar kernel with this name, of the arguments.
    pub fn kernel(mut self, name: &str) -> Result<Value> {
        Value::kernel(name, std::mem::take(&mut self.arguments), self.result)
    }

    /// The items of the array that this scalar kernel gives, as the rows of a set.
    pub fn rows(self, name: &str) -> Result<Vec<Value>> {
        Ok(vec![Value::kernel(name, self.arguments, self.result.array())?])
    }

    /// The aggregate kernel with this name, of the arguments.
    pub fn aggregate(mut self, name: &str) -> Result<Value> {
        Value::aggregate(name, std::mem::take(&mut self.arguments), self.result)
    }

    /// The same, of a window function's kernel.
    pub fn window(mut self, name: &str) -> Result<Value> {
        Value::window(name, std::mem::take(&mut self.arguments), self.result)
    }

    /// The call with its first two arguments the other way round.
    pub fn swapped(mut self) -> Call<'a> {
        self.arguments.swap(0, 1);
        self
    }

    /// The call with another value in the place of an argument.
    pub fn with(mut self, at: usize, change: impl FnOnce(Value) -> Result<Value>) -> Result<Call<'a>> {
        let changed = change(self.arguments.remove(at))?;
        self.arguments.insert(at, changed);
        Ok(self)
    }

    /// The call with one more argument.
    pub fn and(mut self, last: Value) -> Call<'a> {
        self.arguments.push(last);
        self
    }

    /// DataFusion's operator with the function's symbol.
    pub fn operator(&self) -> Result<Operator> {
        Ok(match self.function.name {
            "=" => Operator::Eq,
            "<>" => Operator::NotEq,
            "<" => Operator::Lt,
            "<=" => Operator::LtEq,
            ">" => Operator::Gt,
            ">=" => Operator::GtEq,
            "+" => Operator::Plus,
            "-" => Operator::Minus,
            "*" => Operator::Multiply,
            "/" => Operator::Divide,
            "%" => Operator::Modulo,
            "||" => Operator::StringConcat,
            other => return internal_err!("{other} is none of DataFusion's operators"),
        })
    }

    /// That [operator](Call::operator), of the two arguments as they are.
    pub fn binary(mut self) -> Result<Value> {
        let [left, right] = self.exprs()?;
        self.gives(binary_expr(left, self.operator()?, right))
    }
}

impl Value {
    /// `expr` has the form of this type.
    pub fn new(expr: Expr, of: Type) -> Value {
        Value { expr, of, form: of.form() }
    }

    pub fn constant(constant: impl Into<ScalarValue>, of: Type) -> Value {
        let constant = constant.into();
        Value { form: constant.data_type(), expr: lit(constant), of }
    }

    pub fn text(text: &str) -> Value {
        Value::constant(ScalarValue::Utf8View(Some(text.to_owned())), Type::TEXT)
    }

    /// A `bigint`.
    pub fn integer(number: i64) -> Value {
        Value::constant(number, Type::INT8)
    }

    /// Whether it is the constant NULL.
    pub fn is_null(&self) -> bool {
        self.expr.as_literal().is_some_and(ScalarValue::is_null)
    }

    /// Its text, if it is a constant one.
    pub fn as_text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }

    /// As a value of this type, cast by Arrow to its form. A numeric keeps the form that it has.
    pub fn typed(self, of: Type) -> Value {
        let keeps_form =
            of.base == Base::Record || of.base == Base::Numeric && !item_form(&self.form).is_integer();
        let form = if keeps_form { self.form.clone() } else { of.form() };
        Value { expr: self.cast_to(&form), of, form }
    }

    /// Arrow's cast, if one is needed.
    pub fn cast_to(self, form: &DataType) -> Expr {
        match self.expr {
            expr if self.form == *form => expr,
            Expr::Literal(constant, _)
                if (constant.is_null()
                    || self.form.is_string() && form.is_string()
                    || self.form.is_integer() && form.is_integer())
                    && let Ok(constant) = constant.cast_to(form) =>
            {
                lit(constant)
            }
            expr => cast(expr, form.clone()),
        }
    }

    /// A call of the scalar kernel with this name. Arguments are cast to what it takes, and its result [to `of`](Value::typed).
    pub fn kernel(name: &str, arguments: Vec<Value>, of: Type) -> Result<Value> {
        let kernel = SESSION.scalar_functions().get(name).ok_or_else(|| no_kernel(name))?;
        Value::call(kernel, arguments, of)
    }

    pub fn call(kernel: &std::sync::Arc<ScalarUDF>, arguments: Vec<Value>, of: Type) -> Result<Value> {
        let fields = fields_with_udf(&fields_of(&arguments), kernel.as_ref())?;
        let arguments = cast_to(arguments, &fields);
        let constants = Vec::from_iter(arguments.iter().map(Expr::as_literal));
        let result = kernel
            .return_field_from_args(ReturnFieldArgs { arg_fields: &fields, scalar_arguments: &constants })?;
        let expr = Expr::ScalarFunction(datafusion::logical_expr::expr::ScalarFunction::new_udf(
            kernel.clone(),
            arguments,
        ));
        Ok(Value { expr, of, form: result.data_type().clone() }.typed(of))
    }

    /// The same, of an aggregate kernel.
    pub fn aggregate(name: &str, arguments: Vec<Value>, of: Type) -> Result<Value> {
        let kernel = SESSION.aggregate_functions().get(name).ok_or_else(|| no_kernel(name))?;
        let fields = fields_with_udf(&fields_of(&arguments), kernel.as_ref())?;
        let form = kernel.return_field(&fields)?.data_type().clone();
        let call = AggregateFunction::new_udf(
            kernel.clone(),
            cast_to(arguments, &fields),
            false,
            None,
            Vec::new(),
            None,
        );
        Ok(Value { expr: Expr::AggregateFunction(call), of, form }.typed(of))
    }

    /// The same, of a window function's kernel.
    pub fn window(name: &str, arguments: Vec<Value>, of: Type) -> Result<Value> {
        let kernel = SESSION.window_functions().get(name).ok_or_else(|| no_kernel(name))?;
        let fields = fields_of(&arguments);
        let form = kernel
            .field(datafusion::logical_expr::function::WindowUDFFieldArgs::new(&fields, name))?
            .data_type()
            .clone();
        let call = WindowFunction::new(kernel.clone(), cast_to(arguments, &fields));
        Ok(Value { expr: call.into(), of, form }.typed(of))
    }
}

fn no_kernel(name: &str) -> datafusion::error::DataFusionError {
    internal_datafusion_err!("no kernel is called {name}")
}

fn fields_of(values: &[Value]) -> Vec<FieldRef> {
    values.iter().map(|value| Field::new("", value.form.clone(), true).into()).collect()
}

fn cast_to(values: Vec<Value>, fields: &[FieldRef]) -> Vec<Expr> {
    values.into_iter().zip(fields).map(|(value, field)| value.cast_to(field.data_type())).collect()
}
