//! Unicode's normal forms.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray};
use arrow::datatypes::DataType::Utf8View;
use berth_types::{Code, Result};
use unicode_normalization::UnicodeNormalization;

use crate::error::wrap;
use crate::functions::scalar::{Scalar, is_untyped};

pub const NORMALIZE: Scalar = Scalar {
    name: "normalize",
    takes: |kinds| (kinds.len() == 2 && kinds.iter().all(is_untyped)).then(|| vec![Utf8View; 2]),
    gives: |_| Utf8View,
    compute: |arguments| {
        let rows = arguments[0].as_string_view().iter().zip(arguments[1].as_string_view());
        let texts =
            rows.map(|(text, form)| text.zip(form).map(|(text, form)| in_form(text, form)).transpose());
        Ok(Arc::new(texts.collect::<Result<StringViewArray>>().map_err(wrap)?))
    },
};

fn in_form(text: &str, form: &str) -> Result<String> {
    Ok(match &*form.to_ascii_uppercase() {
        "NFC" => text.nfc().collect(),
        "NFD" => text.nfd().collect(),
        "NFKC" => text.nfkc().collect(),
        "NFKD" => text.nfkd().collect(),
        _ => return Err(Code::InvalidSetting.error(format!("invalid normalization form: {form}"))),
    })
}
