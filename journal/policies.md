# A policy is an ordinary filter that its scan remembers

## The problem

A grant opened a whole table. A trial migration of 350 analysts stopped at `CREATE POLICY`, at `GRANT SELECT (columns)`, and at the usual way
round them, `current_user` in a view. A view was no substitute anyway: `WHERE secret::int = 0` is moved below its filter, and the error quotes a hidden value.

Adding a filter is easy. The hard part is that two optimisers, DataFusion's and ours, merge, move and copy conditions, and that dashboards are only fast because they do.

## Keeping a user's expression from hidden rows

Only the last option was built. The others were ruled out on paper.

| Option | Why not, or why |
|---|---|
| Mask each column: `CASE WHEN policy THEN x END` | No scan can skip by a masked column. Leaving plain comparisons unmasked is an oracle: `secret = 'x' AND 1 / (CASE WHEN id IS NULL THEN 0 END) = 1` |
| Run freely, and after an error run again with a strict plan | Rows may have been sent already, and the second run shows in the time and the records |
| Put the policy first in one conjunction | The executor short-circuits only chunks of 96 rows or more |
| A barrier above every policy, as in PostgreSQL | Views, star joins and ranges of time all look for a filter right on a scan, and each would have to learn to see through it |
| **A barrier for DataFusion, and then a guard on the scan** | Our planner sees the very tree of a written `WHERE`. Only when it places the scan does it split the filter: the guard and plain comparisons first, the rest above |

A policy with a subquery is a join, which no scan can hold. It keeps its barrier until placement, and only plain comparisons and ranges of time pass.

Two guesses were wrong. DataFusion's own way to stop a filter goes by the columns that it names, so `1 / 0 = 1` would pass, and fail just if a hidden row had
met the user's other conditions. The barrier needs a guard on the rule. And the planner's `may_fail` is no test of being leakproof: it takes
`substr(x, 1, -1)` for safe, since that fails for all rows alike, but under a `CASE` it fails for one. `is_leakproof` allows only comparisons.

## What it costs

10 million rows of 40 tenants (the largest has 29%), bucketed by tenant and partitioned by month, on 3 workers. A page is five tiles over 90 days or a month,
for a tenant drawn with the same skew. Each figure is the CPU of a page, in ms, over 30 pages with `berth.query_cache` off. The four kinds ran alternately,
four times, and gave the same rows. The host was busy. Scans and operators were fully optimised, but the planner and the coordinator were not, so their column is inflated.

| | Workers | Coordinator and planners |
|---|---|---|
| `tenant = 't3'`, written | 20.3, 19.7, 28.0, 25.7 | 24.7, 29.0, 34.7, 31.0 |
| `tenant = current_user`, as a policy | 21.7, 27.7, 34.0, 23.7 | 28.3, 31.0, 37.0, 32.0 |
| `tenant IN (SELECT ...)`, written | 37.7, 48.3, 47.3, 49.3 | 33.7, 40.7, 44.0, 45.3 |
| the same, as a policy | 38.0, 43.3, 44.7, 50.0 | 35.7, 47.7, 47.7, 51.0 |

Under the simple policy the workers took from 8% less to 41% more. We take that for noise, since the operators are the same, on 1 bucket of 16, and a test holds them so. With summaries on,
whichever of the two ran second used the summaries that the first had left. Planning costs about 7% more under the simple policy and 11% with the subquery.

## Where policies are kept

In the table's access list, and not its definition. Definitions go to every worker in an encoding that the last release must read. The access list
already follows a table through `TRUNCATE`, a change of layout, the recycle bin and backups, and an old version is already read with the newest one.
A backup with policies has format 3, since the last release would have restored its grants and passed over the rest.

## Caches

Putting the role in every key would have cost each of 350 users their own plan of every dashboard, with or without policies. So a plan records the rules that it
was made with, and each run compares them with those of its pinned version. Only a plan with rules, or one whose view asked for the user, is kept under that user.
A kept result of a table with policies ends with any change of any right, which is coarse and cannot be wrong.

## Writes

A new row's check is one more column of the change's query, and a row that fails gets an action at which the writer fails. A function that raises the error itself could be moved, or
dropped as unread. `ON CONFLICT DO UPDATE` joins the table twice: unrestricted, only to learn that the key is taken, and restricted, for the user's `SET` and `WHERE`.
One join with a check afterwards would have computed those on the hidden row first. COPY has no query to add a check to, and is refused, as in PostgreSQL.

## What the tests found, and what they did not

`tests/test_hidden_values.py` sends each statement in two worlds that differ only in what is hidden, and wants the same reply. A search for the secret's text would miss `division by zero`.
It found no leak. Reading found two holes, and tests then showed both. A role could create a table in an open transaction, wait until a policy read another of that name, and answer
the policy's subquery itself. And DDL under `SET ROLE` could commit after the membership was revoked.

Two channels stay open. Plans are chosen by the statistics of all rows, and a plan decides whether a failing condition on a *visible* table is reached: one shape showed that.
Planning without them would cost the dashboards their estimates, so we only refuse `EXPLAIN`, which prints them. And a scan tries conditions on whole row groups and dictionaries, and discards
their errors, so time depends on hidden rows. So it does through skipping alone.
