//! From the bound tree to DataFusion's logical plan.
