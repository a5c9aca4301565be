# The dialect

**Problem.** What PostgreSQL's SQL means was decided in four crates. `ANY` was handled in the executor's `respell` and in the planner's
`membership`, and one flat folder held some fifty modules. Most of them existed because of something that DataFusion does, and
nothing would tell us when it stopped doing it.

**One crate, below the executor.** Workers call the dialect's functions, so `exec` depends on `sql`. The one thing that pointed the other
way was the meter, which charges a function's result to a query's memory. It now asks through a trait of three methods.

The price is that `sql` is the largest crate, and `exec`, `planner` and all above them wait for its metadata. Its first optimised build
took over two minutes on a busy host, which says little about a quiet one. We did not try the alternative, a second crate for the
functions alone, which would let the binder compile beside the executor. `datafusion-pg-catalog` was kept out, so that workers' code
does not wait for it: the catalog's tables and functions stay in the frontend, with the sessions and users that they describe.

**When can a workaround go?** `crates/sql/tests/upstream.txt` has a query for each, with PostgreSQL 15's answer and that of unmodified
DataFusion 55. The test fails when DataFusion's answer changes, and when a module's header and the table disagree. We began with
81 cases for 64 modules: 29 bugs, 34 differences of dialect and 18 missing features.

A case stands for its module, and not for each line of it. Several things that our comments say of DataFusion did not show in the small
queries that we tried: an outer column captured by an inner table, a CASE in an IN list taken for a constant, no row for empty grouping
sets, and columns of `DISTINCT ON` from different rows. Either they need a larger plan, or that code can already go. It is not known which.
