//! Rows to segments, and segments to one committed version.
