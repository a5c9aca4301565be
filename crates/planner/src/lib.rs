//! SQL and submitted plans to a fragment graph.
