//! The functions behind the operators of `json` and `jsonb`. Those that build JSON are made of these, in the binder.
//!
//! Upstream gap: there is no JSON.

pub(super) mod editing;
mod from_sql;
pub mod path;

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, StringViewArray, StringViewBuilder};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType::{self, Boolean, Int32, Utf8View};
use berth_types::{Code, JSON, JSONB, Result};

use super::items::lists;
use super::scalar::{Scalar, is_untyped};
use crate::bounds::meter;
use crate::error::wrap;
use crate::literals::json::{self, Parts, Sought, joined, kind_of, member, parts, unquoted};
pub use from_sql::{AS_JSON, AS_KEY};

pub const FUNCTIONS: [Scalar; 17] = [
    AS_JSON,
    AS_KEY,
    GET,
    GET_TEXT,
    HAS_ANY,
    HAS_ALL,
    CONTAINS,
    CONCATENATE,
    DELETE,
    TYPE,
    LENGTH,
    ITEMS,
    ITEM_TEXTS,
    KEYS,
    VALUES,
    VALUE_TEXTS,
    SCALAR,
];

pub fn is_json(kind: &DataType) -> bool {
    [JSON, JSONB].contains(kind)
}

/// By a key, a position, or a path of either.
pub const GET: Scalar = Scalar {
    name: "json_get",
    takes: with_steps,
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        Ok(cast(&found(arguments, |value| Ok(Some(value.into())))?, arguments[0].data_type())?)
    },
};

pub const GET_TEXT: Scalar = Scalar {
    name: "json_get_text",
    takes: with_steps,
    gives: |_| Utf8View,
    compute: |arguments| Ok(Arc::new(found(arguments, unquoted)?)),
};

pub const HAS_ANY: Scalar = Scalar {
    name: "jsonb_exists_any",
    takes: |kinds| with_steps(kinds).filter(|kinds| kinds[0] == JSONB && kinds[1] != Int32),
    gives: |_| Boolean,
    compute: |arguments| has(arguments, |found, _| found > 0),
};

pub const HAS_ALL: Scalar = Scalar {
    name: "jsonb_exists_all",
    compute: |arguments| has(arguments, |found, sought| found == sought),
    ..HAS_ANY
};

pub const CONTAINS: Scalar = Scalar {
    name: "jsonb_contains",
    takes: |kinds| only_jsonb(kinds, 2),
    gives: |_| Boolean,
    compute: |arguments| {
        let (others, last) = (texts(&arguments[1])?, RefCell::new(("null", Sought::Scalar("null".into()))));
        let test = |whole: &str, row| {
            let (text, sought) = &mut *last.borrow_mut();
            if *text != others.value(row) {
                (*text, *sought) = (others.value(row), Sought::new(others.value(row))?);
            }
            sought.is_in(whole, true)
        };
        each::<_, BooleanArray>(&arguments[0], |row, whole| {
            others.is_valid(row).then(|| test(whole, row)).transpose()
        })
    },
};

pub const CONCATENATE: Scalar = Scalar {
    name: "jsonb_concat",
    takes: |kinds| only_jsonb(kinds, 2),
    gives: |_| JSONB,
    compute: |arguments| {
        let others = texts(&arguments[1])?;
        as_jsonb(&arguments[0], |row, left| {
            others.is_valid(row).then(|| concatenated(left, others.value(row))).transpose()
        })
    },
};

pub const DELETE: Scalar = Scalar {
    name: "jsonb_delete",
    takes: |kinds| with_steps(kinds).filter(|kinds| kinds[0] == JSONB && kinds[1] != Int32),
    gives: |_| JSONB,
    compute: |arguments| {
        as_jsonb(&arguments[0], |row, value| {
            let Some(keys) = steps(&arguments[1], row) else { return Ok(None) };
            let is_kept = |key: &str| !keys.iter().flatten().any(|gone| gone == key);
            let is_kept_item = |item: &&str| {
                !item.starts_with('"') || unquoted(item).ok().flatten().is_none_or(|item| is_kept(&item))
            };
            joined(match parts(value)? {
                Parts::Object(members) => {
                    Parts::Object(members.into_iter().filter(|(key, _)| is_kept(key)).collect())
                }
                Parts::Array(items) => Parts::Array(items.into_iter().filter(is_kept_item).collect()),
                Parts::Scalar(_) => return Err(Code::InvalidSetting.error("cannot delete from scalar")),
            })
            .map(Some)
        })
    },
};

/// For a cast: takes a `jsonb` and the kind that it must be, and gives its text.
pub const SCALAR: Scalar = Scalar {
    name: "jsonb_scalar",
    takes: |kinds| (kinds == [JSONB, DataType::Utf8]).then(|| kinds.to_vec()),
    gives: |_| Utf8View,
    compute: |arguments| {
        each::<_, StringViewArray>(&arguments[0], |row, value| {
            match (kind_of(value), arguments[1].as_string::<i32>().value(row)) {
                (kind, wanted) if kind == wanted => Ok(Some(value.to_owned())),
                (kind, wanted) => {
                    Err(Code::InvalidSetting.error(format!("cannot cast jsonb {kind} to a {wanted}")))
                }
            }
        })
    },
};

pub const TYPE: Scalar = Scalar {
    name: "json_typeof",
    takes: one_document,
    gives: |_| Utf8View,
    compute: |arguments| each::<_, StringViewArray>(&arguments[0], |_, value| Ok(Some(kind_of(value)))),
};

pub const LENGTH: Scalar = Scalar {
    name: "json_array_length",
    takes: one_document,
    gives: |_| Int32,
    compute: |arguments| {
        each::<_, Int32Array>(&arguments[0], |_, value| Ok(Some(items_of(value)?.len() as i32)))
    },
};

pub const ITEMS: Scalar = Scalar {
    name: "json_items",
    takes: one_document,
    gives: |kinds| DataType::new_list(kinds[0].clone(), true),
    compute: |arguments| {
        listed(&arguments[0], arguments[0].data_type(), |value| {
            Ok(items_of(value)?.into_iter().map(|item| Some(item.into())).collect())
        })
    },
};

pub const ITEM_TEXTS: Scalar = Scalar {
    name: "json_item_texts",
    takes: one_document,
    gives: |_| DataType::new_list(Utf8View, true),
    compute: |arguments| {
        listed(&arguments[0], &Utf8View, |value| {
            items_of(value)?.into_iter().map(|item| Ok(unquoted(item)?.map(String::from))).collect()
        })
    },
};

pub const KEYS: Scalar = Scalar {
    name: "json_keys",
    compute: |arguments| {
        listed(&arguments[0], &Utf8View, |value| {
            Ok(members_of(value)?.into_iter().map(|(key, _)| Some(key)).collect())
        })
    },
    ..ITEM_TEXTS
};

pub const VALUES: Scalar = Scalar {
    name: "json_values",
    compute: |arguments| {
        listed(&arguments[0], arguments[0].data_type(), |value| {
            Ok(members_of(value)?.into_iter().map(|(_, value)| Some(value.into())).collect())
        })
    },
    ..ITEMS
};

pub const VALUE_TEXTS: Scalar = Scalar {
    name: "json_value_texts",
    compute: |arguments| {
        listed(&arguments[0], &Utf8View, |value| {
            members_of(value)?.into_iter().map(|(_, value)| Ok(unquoted(value)?.map(String::from))).collect()
        })
    },
    ..ITEM_TEXTS
};

fn one_document(kinds: &[DataType]) -> Option<Vec<DataType>> {
    matches!(kinds, [kind] if is_json(kind)).then(|| kinds.to_vec())
}

fn only_jsonb(kinds: &[DataType], count: usize) -> Option<Vec<DataType>> {
    (kinds.len() == count && kinds.iter().all(|kind| *kind == JSONB || is_untyped(kind)))
        .then(|| vec![JSONB; count])
}

fn with_steps(kinds: &[DataType]) -> Option<Vec<DataType>> {
    let [document, steps] = kinds else { return None };
    let steps = match steps {
        DataType::List(item) if is_untyped(item.data_type()) => DataType::new_list(Utf8View, true),
        _ if steps.is_integer() => Int32,
        _ => is_untyped(steps).then_some(Utf8View)?,
    };
    is_json(document).then(|| vec![document.clone(), steps])
}

/// One row of the second argument of a function that takes [`with_steps`].
fn steps(column: &ArrayRef, row: usize) -> Option<Vec<Option<String>>> {
    let own = column.is_valid(row).then(|| {
        column.as_list_opt::<i32>().map_or_else(|| column.slice(row, 1), |lists| lists.value(row))
    })?;
    Some(texts(&own).ok()?.iter().map(|step| step.map(String::from)).collect())
}

fn texts(column: &ArrayRef) -> datafusion::error::Result<StringViewArray> {
    let bytes =
        if *column.data_type() == JSONB { cast(column, &DataType::LargeUtf8)? } else { column.clone() };
    Ok(cast(&bytes, &Utf8View)?.as_string_view().clone())
}

/// Maps each document that is not NULL, with its row.
fn each<T, All: FromIterator<Option<T>> + Array + 'static>(
    documents: &ArrayRef,
    compute: impl Fn(usize, &str) -> Result<Option<T>>,
) -> datafusion::error::Result<ArrayRef> {
    let documents = texts(documents)?;
    let values =
        documents.iter().enumerate().map(|(row, value)| value.map_or(Ok(None), |value| compute(row, value)));
    Ok(Arc::new(values.collect::<Result<All>>().map_err(wrap)?))
}

fn as_jsonb(
    documents: &ArrayRef,
    compute: impl Fn(usize, &str) -> Result<Option<String>>,
) -> datafusion::error::Result<ArrayRef> {
    Ok(cast(&each::<_, StringViewArray>(documents, compute)?, &JSONB)?)
}

fn listed(
    documents: &ArrayRef,
    item: &DataType,
    list: fn(&str) -> Result<Vec<Option<String>>>,
) -> datafusion::error::Result<ArrayRef> {
    let (mut items, mut lengths) = (StringViewBuilder::new(), Vec::new());
    for document in &texts(documents)? {
        let own = document.map_or(Ok(Vec::new()), list).map_err(wrap)?;
        lengths.push(own.len());
        items.extend(own);
    }
    Ok(lists(OffsetBuffer::from_lengths(lengths), cast(&items.finish(), item)?, documents))
}

/// The value that the steps lead to in each document, as `shown`.
fn found(
    arguments: &[ArrayRef],
    shown: fn(&str) -> Result<Option<Cow<'_, str>>>,
) -> datafusion::error::Result<StringViewArray> {
    let (by_key, by_position) = (*arguments[1].data_type() != Int32, *arguments[1].data_type() != Utf8View);
    // A `jsonb` keeps a scalar as an array of one.
    let scalar_is_item = *arguments[0].data_type() == JSONB && !by_key;
    let (documents, paths) = (texts(&arguments[0])?, arguments[1].as_list_opt::<i32>());
    let steps = texts(paths.map_or(&arguments[1], |paths| paths.values()))?;
    let find = |row: usize| {
        let mut value = documents.value(row);
        for at in paths.map_or(row..row + 1, |it| it.offsets()[row] as usize..it.offsets()[row + 1] as usize)
        {
            // Each step reads the rest of the document.
            meter::admit(0, value.len() as f64).map_err(crate::error)?;
            let step = steps.value(at);
            let nth = |items: &[_]| {
                let position: isize = step.trim_start().parse().ok()?;
                let start = if position < 0 { items.len() } else { 0 };
                items.get(start.checked_add_signed(position)?).copied()
            };
            let inner = match kind_of(value) {
                _ if steps.is_null(at) => None,
                "object" if by_key => member(value, step)?,
                "object" => None,
                "array" if by_position => nth(&items_of(value)?),
                _ if scalar_is_item => nth(&[value]),
                _ => None,
            };
            let Some(inner) = inner else { return Ok(None) };
            value = inner;
        }
        shown(value.trim_ascii())
    };
    let mut values = StringViewBuilder::with_capacity(documents.len());
    for row in 0..documents.len() {
        let is_given = documents.is_valid(row) && arguments[1].is_valid(row);
        values.append_option(if is_given { find(row).map_err(wrap)? } else { None });
    }
    Ok(values.finish())
}

/// `judge` gets how many of the keys were found, and of how many.
fn has(arguments: &[ArrayRef], judge: fn(usize, usize) -> bool) -> datafusion::error::Result<ArrayRef> {
    each::<_, BooleanArray>(&arguments[0], |row, value| {
        let Some(keys) = steps(&arguments[1], row) else { return Ok(None) };
        let (mut found, sought) = (0, keys.iter().flatten());
        let held = if kind_of(value) == "array" { items_of(value)? } else { vec![value] };
        for key in sought.clone() {
            found += usize::from(match kind_of(value) {
                "object" => member(value, key)?.is_some(),
                _ => held.contains(&&*json::quoted(key)),
            });
        }
        Ok(Some(judge(found, sought.count())))
    })
}

fn concatenated(left: &str, right: &str) -> Result<String> {
    let items = |parts, whole| if let Parts::Array(items) = parts { items } else { vec![whole] };
    joined(match (parts(left)?, parts(right)?) {
        (Parts::Object(left), Parts::Object(right)) => Parts::Object([left, right].concat()),
        (first, second) => Parts::Array([items(first, left), items(second, right)].concat()),
    })
}

fn items_of(value: &str) -> Result<Vec<&str>> {
    match parts(value)? {
        Parts::Array(items) => Ok(items),
        _ => {
            Err(Code::InvalidSetting.error(format!("expected a JSON array, found a JSON {}", kind_of(value))))
        }
    }
}

fn members_of(value: &str) -> Result<Vec<(String, &str)>> {
    match parts(value)? {
        Parts::Object(members) => Ok(members),
        _ => {
            Err(Code::InvalidSetting
                .error(format!("expected a JSON object, found a JSON {}", kind_of(value))))
        }
    }
}
