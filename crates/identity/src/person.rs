//! What a provider vouches for.

pub struct Person {
    pub name: String,
    pub groups: Vec<String>,
}
