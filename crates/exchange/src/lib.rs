//! Fragment outputs: partitioned, held, spilled and fetched.
