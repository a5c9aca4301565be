//! Admission, the load ledger and the driving of queries.
