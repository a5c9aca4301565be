//! Graphs without plans, for tests that drive one supervisor by hand.

use std::sync::Arc;

use arrow::datatypes::Schema;
use berth_types::{Fragment, Graph, Input, Output, Partitioning, Program};

pub fn fragment(inputs: Vec<Input>, output: Output) -> Fragment {
    let program = Program { plan: Default::default(), inputs, output, split: None, decomposable: Vec::new() };
    Fragment {
        name: String::new(),
        partitioning: Partitioning::Single,
        program: Arc::new(program),
        schema: Arc::new(Schema::empty()),
        merges_only: false,
        is_volatile: false,
        is_repeatable: true,
        cost_ns_per_row: 1.0,
        reread_ns_per_row: 1.0,
        estimated_rows: 1.0,
        estimated_row_bytes: 1.0,
        variants: Vec::new(),
        is_on_demand: false,
        outline: String::new(),
        operators: Default::default(),
        unsummarised: None,
    }
}

pub fn graph(fragments: Vec<Fragment>) -> Graph {
    Graph {
        fragments,
        assembly: Default::default(),
        hidden: 0,
        inexact: Vec::new(),
        tied_by: Vec::new(),
        sorted_by: Vec::new(),
    }
}
