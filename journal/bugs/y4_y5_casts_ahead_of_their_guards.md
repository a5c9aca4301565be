# A cast ran on rows that an earlier test leaves out

**How it showed.** `key = 'age' AND value::int > 30` got `22P02` over `jsonb_each_text` (y4). So did a cast outside a `MATERIALIZED` query, one with `OFFSET 0`,
or one that is read twice (y5). An outside reading of the optimiser found them.

**Cause.** A filter tested its terms in turn only over stored columns. And Berth moved any condition into any subquery.

**Fix.** A filter that fails on plain columns tries again, term by term. In a select list, and under `OR`, all earlier tests guard a cast or a division.
Only conditions that can never fail enter such a query. `MATERIALIZED` is bound as `OFFSET 0`, so a view keeps it in SQL that earlier releases read.
A view that an earlier release stored has lost the word, and must be made again to get it.

**Test.** `tests/slt/guarded_conditions.slt`.

**Cost.** A condition with arithmetic or most functions stays outside such a query, as in PostgreSQL, and lets no scan in it skip.
