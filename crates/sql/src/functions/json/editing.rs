//! The functions that give a changed copy of a document.

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType::{Boolean, Int32};
use arrow::datatypes::Int32Type;
use berth_types::{Code, JSONB, Result};

use super::{as_jsonb, each, one_document, steps, texts, with_steps};
use crate::functions::scalar::Scalar;
use crate::literals::json::{DEPTH_MAX, Parts, normalised, parts, quoted, too_deep, unquoted};

pub const FUNCTIONS: [Scalar; 5] = [SET, INSERT, DELETE_PATH, DELETE_ITEM, STRIP_NULLS];

const SET: Scalar = Scalar {
    name: "jsonb_set",
    takes: |kinds| {
        let path = (DELETE_PATH.takes)(kinds.get(..2)?)?;
        (kinds[2..] == [JSONB, Boolean]).then(|| [path, vec![JSONB, Boolean]].concat())
    },
    gives: |_| JSONB,
    compute: |arguments| with_values(arguments, |value, creates| Edit::Set { value, creates }),
};

const INSERT: Scalar = Scalar {
    name: "jsonb_insert",
    compute: |arguments| with_values(arguments, |value, is_after| Edit::Insert { value, is_after }),
    ..SET
};

const DELETE_PATH: Scalar = Scalar {
    name: "jsonb_delete_path",
    takes: |kinds| with_steps(kinds).filter(|kinds| kinds[0] == JSONB && kinds[1].is_list()),
    gives: |_| JSONB,
    compute: |arguments| {
        as_jsonb(&arguments[0], |row, document| {
            steps(&arguments[1], row).map(|path| Edit::Delete.of(document, &path)).transpose()
        })
    },
};

const DELETE_ITEM: Scalar = Scalar {
    name: "jsonb_delete_item",
    takes: |kinds| with_steps(kinds).filter(|kinds| *kinds == [JSONB, Int32]),
    gives: |_| JSONB,
    compute: |arguments| {
        let positions = arguments[1].as_primitive::<Int32Type>();
        as_jsonb(&arguments[0], |row, document| match document.as_bytes().first() {
            _ if positions.is_null(row) => Ok(None),
            Some(b'[') => Edit::Delete.of(document, &[Some(positions.value(row).to_string())]).map(Some),
            Some(b'{') => Err(Code::InvalidSetting.error("cannot delete from object using integer index")),
            _ => Err(Code::InvalidSetting.error("cannot delete from scalar")),
        })
    },
};

const STRIP_NULLS: Scalar = Scalar {
    name: "json_strip_nulls",
    takes: one_document,
    gives: |kinds| kinds[0].clone(),
    compute: |arguments| {
        let kind = arguments[0].data_type();
        let separators = if *kind == JSONB { [", ", ": "] } else { [",", ":"] };
        let stripped = each::<_, StringViewArray>(&arguments[0], |_, document| {
            let mut out = String::new();
            write_without_nulls(document, separators, 0, &mut out).map(|()| Some(out))
        });
        Ok(cast(&stripped?, kind)?)
    },
};

/// What is done at the end of a path.
#[derive(Clone, Copy)]
enum Edit<'a> {
    Set { value: &'a str, creates: bool },
    Insert { value: &'a str, is_after: bool },
    Delete,
}

/// The arguments are documents, paths, values and flags.
fn with_values(arguments: &[ArrayRef], edit: fn(&str, bool) -> Edit) -> datafusion::error::Result<ArrayRef> {
    let (values, flags) = (texts(&arguments[2])?, arguments[3].as_boolean());
    as_jsonb(&arguments[0], |row, document| {
        let path = steps(&arguments[1], row).filter(|_| values.is_valid(row) && flags.is_valid(row));
        path.map(|path| edit(values.value(row), flags.value(row)).of(document, &path)).transpose()
    })
}

impl<'a> Edit<'a> {
    fn of(self, document: &str, path: &[Option<String>]) -> Result<String> {
        if !document.starts_with(['[', '{']) {
            let verb = if matches!(self, Edit::Delete) { "delete" } else { "set" };
            return Err(Code::InvalidSetting.error(format!("cannot {verb} path in scalar")));
        }
        // PostgreSQL then does not look at the path, and so finds no fault with it.
        let is_idle = matches!(document, "[]" | "{}") && self.created().is_none();
        normalised(&self.below(document, if is_idle { &[] } else { path }, 0)?, false)
    }

    /// What it puts where the path's last step finds nothing.
    fn created(self) -> Option<&'a str> {
        match self {
            Edit::Set { value, creates: true } | Edit::Insert { value, .. } => Some(value),
            _ => None,
        }
    }

    /// `part` is what the first `depth` steps have led to. If the rest lead nowhere, it stays as it is.
    fn below(self, part: &str, path: &[Option<String>], depth: usize) -> Result<String> {
        let Some(step) = path.get(depth) else { return Ok(part.to_owned()) };
        let (next, is_last) = (depth + 1, depth + 1 == path.len());
        let null = || Code::NullValue.error(format!("path element at position {next} is null"));
        let (step, changed) = (step.as_deref().ok_or_else(null)?, &mut String::new());
        let mut own = parts(part)?;
        match &mut own {
            Parts::Scalar(_) => {}
            Parts::Object(members) => match (members.iter().position(|(key, _)| key == step), self) {
                (None, _) => members.extend(self.created().filter(|_| is_last).map(|it| (step.into(), it))),
                (Some(at), _) if !is_last => {
                    *changed = self.below(members[at].1, path, next)?;
                    members[at].1 = changed;
                }
                (Some(at), Edit::Set { value, .. }) => members[at].1 = value,
                (Some(at), Edit::Delete) => _ = members.remove(at),
                (Some(_), Edit::Insert { .. }) => {
                    return Err(Code::InvalidSetting.error("cannot replace existing key: use jsonb_set"));
                }
            },
            Parts::Array(items) => {
                let position: i32 = step.trim_ascii_start().parse().map_err(|_| {
                    let message = format!("path element at position {next} is not an integer: \"{step}\"");
                    Code::InvalidData.error(message)
                })?;
                let (start, beyond) = if position < 0 { (items.len(), 0) } else { (0, items.len()) };
                match (start.checked_add_signed(position as isize).filter(|at| *at < items.len()), self) {
                    (None, _) => _ = items.splice(beyond..beyond, self.created().filter(|_| is_last)),
                    (Some(at), _) if !is_last => {
                        *changed = self.below(items[at], path, next)?;
                        items[at] = changed;
                    }
                    (Some(at), Edit::Set { value, .. }) => items[at] = value,
                    (Some(at), Edit::Delete) => _ = items.remove(at),
                    (Some(at), Edit::Insert { value, is_after }) => {
                        items.insert(at + usize::from(is_after), value)
                    }
                }
            }
        }
        // Normalising each level would read the deepest part again for every pair of levels.
        Ok(match own {
            Parts::Scalar(text) => text.to_owned(),
            Parts::Array(items) => format!("[{}]", items.join(",")),
            Parts::Object(members) => {
                let members = members.iter().map(|(key, value)| format!("{}:{value}", quoted(key)));
                format!("{{{}}}", Vec::from_iter(members).join(","))
            }
        })
    }
}

/// Leaves out the members whose value is null. An array keeps its nulls.
fn write_without_nulls(part: &str, separators: [&str; 2], depth: usize, out: &mut String) -> Result<()> {
    if depth > DEPTH_MAX {
        return Err(too_deep());
    }
    let comma = |position| if position == 0 { "" } else { separators[0] };
    match parts(part)? {
        Parts::Object(members) => {
            out.push('{');
            for (position, (key, value)) in members.iter().filter(|(_, value)| *value != "null").enumerate() {
                out.extend([comma(position), &quoted(key), separators[1]]);
                write_without_nulls(value, separators, depth + 1, out)?;
            }
            out.push('}');
        }
        Parts::Array(items) => {
            out.push('[');
            for (position, item) in items.into_iter().enumerate() {
                out.push_str(comma(position));
                write_without_nulls(item, separators, depth + 1, out)?;
            }
            out.push(']');
        }
        Parts::Scalar(text) if text.contains('\\') => {
            out.push_str(&quoted(&unquoted(text)?.unwrap_or_default()))
        }
        Parts::Scalar(text) => out.push_str(text),
    }
    Ok(())
}
