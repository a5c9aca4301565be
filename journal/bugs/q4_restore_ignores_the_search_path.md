# `RESTORE TABLE t` took `t` for `public.t`

**How it showed.** With `search_path = sales, public`, a mend of `sales.t` from a backup got the rows of `public.t`.
`BACKUP TABLE t` followed the path.

**Cause.** The restore was never given the path. It was the only statement with a rule of its own.

**Options.**

| Rule | What is wrong with it |
|---|---|
| Look along the path in the newest backup | That may be a backup of only `public.t`, taken after one that has `sales.t` |
| Look along the path in what was saved, as snapshots did | A `sales.t` that was made later is passed over. `RESTORE TABLE t FROM SNAPSHOT` then rewound `public.t` in place, while every other statement meant `sales.t`. We had taken snapshots for right |
| Resolve the name among today's tables | The table to restore has often been dropped |
| **The first schema that has the name, then or now** | It refuses where a later table hides a saved one. The user then writes the schema |

**Fix.** `SearchPath::meanings` lists the full names in order, and ends at today's table. Each has its own turn at all
the backups. Snapshots use the same list. `UNDROP` and `PURGE` name only dropped tables, so a live one does not end their search.

**Test.** `tests/test_names.py`.
