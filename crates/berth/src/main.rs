//! The command line, and the wiring of nodes.

fn main() {}
