//! What the runs of one attempt have in common, so that a join's table of a broadcast or replicated input is built once.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

pub(crate) struct Shared {
    /// For each input, whether every run is given the same rows of it.
    pub same_inputs: Vec<bool>,
    by_operator: Mutex<HashMap<usize, Arc<dyn Any + Send + Sync>>>,
}

impl Shared {
    pub fn new(same_inputs: Vec<bool>) -> Shared {
        Shared { same_inputs, by_operator: Mutex::default() }
    }

    /// An operator always asks for the same type.
    pub fn of<T: Any + Default + Send + Sync>(&self, operator: &impl Sized) -> Arc<T> {
        let mut all = self.by_operator.lock();
        let own = all.entry(std::ptr::from_ref(operator).addr()).or_insert_with(|| Arc::new(T::default()));
        own.clone().downcast().expect("an operator shares one type")
    }
}
