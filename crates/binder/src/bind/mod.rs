//! From the syntax tree to the bound tree, in one pass.
