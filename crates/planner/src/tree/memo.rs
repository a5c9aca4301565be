//! What a pass has made of each tree, so that one which is shared stays so.

use std::collections::HashMap;
use std::rc::Rc;

use super::{Node, Tree};

/// It goes by a tree's address, and keeps that tree. Once freed, another could get the same address.
pub struct Memo<T>(HashMap<*const Node, (Tree, T)>);

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Memo(HashMap::new())
    }
}

impl<T: Clone> Memo<T> {
    pub fn get(&self, tree: &Tree) -> Option<T> {
        self.0.get(&Rc::as_ptr(tree)).map(|(_, made)| made.clone())
    }

    /// Gives what it then has for `tree`, which is the first that it was given.
    pub fn keep(&mut self, tree: &Tree, made: T) -> T {
        self.0.entry(Rc::as_ptr(tree)).or_insert_with(|| (tree.clone(), made)).1.clone()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.values().map(|(_, made)| made)
    }
}
