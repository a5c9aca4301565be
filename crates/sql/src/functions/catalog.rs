//! The one kernel behind all functions of the catalog, such as `format_type`. They see few rows, so values pass as text.
//!
//! Only a query on the system's tables has a catalog to ask. It is planned and run on one thread, within [`with_catalog`].

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, StringViewArray};
use arrow::datatypes::DataType;
use datafusion::common::not_impl_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::error::wrap;

/// Is given a function's name and its arguments. It gets no call if the first is NULL, and a later NULL is empty.
pub type Catalog = dyn Fn(&str, &[&str]) -> berth_types::Result<Option<String>>;

thread_local! {
    static CATALOG: RefCell<Option<Rc<Catalog>>> = const { RefCell::new(None) };
}

/// Takes the function's name, and then its arguments.
pub static ASK: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| kernel("ask_catalog", Volatility::Stable));
/// The same, for one that does more than give a value.
pub static TELL: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| kernel("tell_catalog", Volatility::Volatile));

pub fn with_catalog<T>(catalog: Rc<Catalog>, work: impl FnOnce() -> T) -> T {
    /// Also after a panic, so that no later statement sees this one's.
    struct Closing;
    impl Drop for Closing {
        fn drop(&mut self) {
            CATALOG.take();
        }
    }
    CATALOG.set(Some(catalog));
    let _closing = Closing;
    work()
}

pub fn catalog(function: &str) -> Result<Rc<Catalog>> {
    match CATALOG.with_borrow(Clone::clone) {
        Some(catalog) => Ok(catalog),
        None => not_impl_err!("{function} in a statement on tables, a view or a default"),
    }
}

fn kernel(name: &'static str, volatility: Volatility) -> Arc<ScalarUDF> {
    Arc::new(Kernel { name, signature: Signature::variadic(vec![DataType::Utf8View], volatility) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Kernel {
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let catalog = catalog(self.name)?;
        let columns =
            call.args.iter().map(|value| value.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        let values = (0..call.number_rows).map(|row| {
            if columns.iter().take(2).any(|column| column.is_null(row)) {
                return Ok(None);
            }
            let texts = columns.iter().map(|column| column.as_string_view());
            let texts =
                Vec::from_iter(texts.map(|text| if text.is_null(row) { "" } else { text.value(row) }));
            catalog(texts[0], &texts[1..])
        });
        Ok(ColumnarValue::Array(Arc::new(
            values.collect::<berth_types::Result<StringViewArray>>().map_err(wrap)?,
        )))
    }
}
