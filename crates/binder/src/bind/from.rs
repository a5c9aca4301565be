//! FROM clauses.
