# JSON paths, samples and IGNORE NULLS

Analysts missed all three. The choices below were made by reasoning, and none was timed.

**JSON paths are our own.** The crate `sql-json-path` was read about, but not tried. It is at 0.1.1, and has its own values,
numbers and regular expressions, where Berth has text, numerics and PostgreSQL's patterns. Above all, `$.**.**.**` grows by a
power of the document, so a walk must ask the meter as it goes. Its cases were recorded from PostgreSQL.

**A sample without a seed is a filter by `random()`,** which caches and retries already distrust. A seed drawn by the planner
would have made each cache of plans learn a new exception. With a seed, a row's place cannot decide, since it differs between
replicas. A hash of its values can, but takes all of 10,000 equal rows or none. So without a primary key, equal rows are
numbered first, which costs a sort. The hashed columns need a privilege, since many seeds would reveal them.

**IGNORE NULLS calls functions with names of their own.** A flag can be dropped silently, as datafusion-proto drops it, and an
unknown name cannot. The same code takes a distance from each row. It holds a whole partition, where a plain `lag` streams.
