//! The freight workload: its tables, data and queries.
