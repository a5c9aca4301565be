//! A connection's prepared statements, by name.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_binder::types;
use berth_coordinator::{Charge, Quota};
use berth_types::{Code, Result};
use parking_lot::Mutex;
use pgwire::api::Type;

use crate::session::Prepared;

const BYTES_MAX: usize = 128 << 20;
const COUNT_MAX: usize = 16_384;
/// What a statement costs beyond what it has parsed.
const OVERHEAD_BYTES: usize = 1 << 10;

/// The unnamed statement has the empty name.
pub struct NamedStatement {
    pub prepared: Prepared,
    /// The columns that the client was last told, by which it reads rows that come without a description.
    told: Mutex<Option<Told>>,
    charge: Charge,
}

struct Told {
    columns: Vec<(String, (Type, i32))>,
    _charge: Charge,
}

impl NamedStatement {
    pub fn tell(&self, schema: &Schema, quota: &Quota) -> Result<()> {
        let bytes = schema.fields().iter().map(|field| size_of::<(String, Type, i32)>() + field.name().len());
        *self.told.lock() = Some(Told { _charge: quota.charge(bytes.sum())?, columns: columns(schema) });
        Ok(())
    }

    /// Drivers know this message, and prepare the statement again.
    pub fn check_as_told(&self, schema: &Schema) -> Result<()> {
        match &*self.told.lock() {
            Some(told) if told.columns != columns(schema) => {
                Err(Code::Unsupported.error(super::wire::CHANGED_RESULT))
            }
            _ => Ok(()),
        }
    }
}

/// With their names, since a table may be replaced by one that has the same types in another order, and with
/// their `typmod`s, by which JDBC rounds decimals.
fn columns(schema: &Schema) -> Vec<(String, (Type, i32))> {
    schema.fields().iter().map(|field| (field.name().clone(), types::Type::sent(field))).collect()
}

#[derive(Default)]
pub struct Statements {
    by_name: HashMap<String, Arc<NamedStatement>>,
    bytes: usize,
}

impl Statements {
    pub async fn insert(&mut self, name: String, prepared: Prepared, quota: &Quota) -> Result<()> {
        if name.is_empty() {
            self.remove("");
        }
        let bytes = OVERHEAD_BYTES + name.len() + prepared.bytes;
        if self.by_name.contains_key(&name) {
            return Err(
                Code::DuplicateStatement.error(format!("prepared statement \"{name}\" already exists"))
            );
        }
        if self.bytes + bytes > BYTES_MAX || self.by_name.len() == COUNT_MAX {
            return Err(Code::OutOfMemory.error("this session has too many prepared statements: close some"));
        }
        let charge = quota.wait_for(bytes).await?;
        self.bytes += bytes;
        self.by_name.insert(name, Arc::new(NamedStatement { prepared, told: Mutex::default(), charge }));
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<Arc<NamedStatement>> {
        let missing =
            || Code::UndefinedStatement.error(format!("prepared statement \"{name}\" does not exist"));
        self.by_name.get(name).cloned().ok_or_else(missing)
    }

    pub fn remove(&mut self, name: &str) {
        self.bytes -= self.by_name.remove(name).map_or(0, |named| named.charge.bytes());
    }
}
