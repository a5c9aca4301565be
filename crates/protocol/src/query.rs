//! Running a query.
