# Exporting a query as a plan

A query's own fragments should be something that a user can take, change and submit.

The short way was a third kind of body, holding our encoded physical plan. I did not build it. datafusion-proto trusts
what it decodes: it has operators that read and write files, a batch size that a generator allocates for, and Arrow
messages with their own lengths. A failed allocation ends the process and cannot be caught. Signing such bodies would be
safe, but they could then be neither read nor changed, and would only work on one build.

So the bodies are SQL, written from the planner's tree, and go through the same door as anyone's.

I first wrote expressions with DataFusion's unparser. All eight seeds of `tests/sql/test_export.py` failed: it drops
the `ORDER BY` inside an aggregate, and writes `(NOT b) > true` without its brackets. Our own printer knows fewer
expressions, brackets all of them, and refuses the rest. With it, 738 of 800 random queries could be exported, and each
of those gave DuckDB's answer. Nearly all the rest have `sum(DISTINCT)` in two phases, or a repeated grouping set.

The planner prunes buckets across a join, and a body planned by itself may not. A fragment that is only right if it
runs once could then run many times. So an export is planned again before it is returned, and refused if that would happen.
