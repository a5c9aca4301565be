//! The three kinds of node.

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Catalog,
    Coordinator,
    Worker,
}

impl Role {
    /// Also the command that runs it.
    pub fn name(self) -> &'static str {
        match self {
            Role::Catalog => "catalog",
            Role::Coordinator => "coordinator",
            Role::Worker => "worker",
        }
    }
}
