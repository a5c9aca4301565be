# A late upsert brought a deleted key back in a copy (K11)

**How it showed.** The manual admitted it, and an outside test of migrations showed it. After the documented `LOCK`, `CREATE TABLE`, `INSERT ... SELECT` and rename, the new table took an upsert that was older than a feed's delete.

**Cause.** A query gives only live rows, and the deletes lie in markers.

**Fix.** The binder sees that an `INSERT` takes a table's key and version unchanged from those of one other table. If the transaction has made its target and not yet written to it, the markers are copied first, as for a change of layout.

**What failed.** The first try took only plain inserts, and missed `ON CONFLICT DO NOTHING`. An outside test of the fix found two more faults. A table that was truncated and filled from part of another took that one's deletes, and ignored its own feed's upserts. Now only a new table takes them, and only from a whole table or a locked one. And a copy in other types took none. Markers are now converted, but for keys that the new type cannot hold exactly. Their copy also ignored `CANCEL QUERY` at first (`tests/faults/test_cancelled_copies.py`).

A third test found that a key which gained `current_date`, or `1` in a column of text, silently got no markers: the binder converted only literals, by a way of its own.
It now prints any expression that reads no row and is not volatile, and the session computes that as it does a default, with the statement's parameters (`tests/test_late_upserts.py`). That costs one small query.
It reads a version of its own, so a subquery whose table changes just then gives the markers another value than the rows. Subqueries with `WITH`, `IN` or files carried none.

**What cannot be carried.** A marker has no value for a column that the new key gains, unless all rows get one value there: then the markers get it too. Under a narrower key, one row's delete would hide the changes of another. Into a table that others can write, markers could delete their rows.

**Test.** `tests/test_copied_versions.py`.

**Cost.** Such a copy reads and stores every marker, so it no longer gets rid of them. `SELECT k + 0`, or a view, still does. Workers get a `Change` in its old form.

## One rule

Each fix above added a form that is recognised, and every other form still forgot in silence: a join, a subquery, `MERGE`, `CREATE TABLE AS`, and the most usual one, a `CREATE TABLE` that is committed before its `INSERT`.

| Option | |
|---|---|
| Recognise more forms | It never ends, and a wider key cannot be carried at all |
| Refuse if the new key or version can be traced to a table with markers | It spares a lookup in a fed dimension. But it needs the lineage of columns, also for `CREATE TABLE AS`, which the binder sees as a plain query |
| Refuse every `INSERT` from a table with markers | A nightly merge from a staging table would fail for good |
| **The statement that gives a table with `version_by` its first rows carries the markers of every table that it names, or is refused** | Chosen. It needs only the tables that the plan's grants already list |

A view stays the way to ask for the rows alone, as in 0.2.1. The carrying of a subquery's value is deleted, since it could race. A marker whose version does not fit the copy was dropped, and now refuses it.

**Cost.** A table without markers is read for them at each such statement. A role that a policy binds learns from the refusal that some feed has deleted some key.

**Found later.** A key that did not survive a cast and its way back was left out, so that it would stand for no other. But the feed's `00123` is the copy's 123, and came back. Such a copy is now refused.
A policy's subquery counted as the statement's own, so that `INSERT ... VALUES` was refused under a policy that reads a fed table. Now only the statement's own names count.
A table that `DELETE` has emptied, or that another source has begun to fill, still took a copy without its markers. A nightly `DELETE` and `INSERT` from a fed staging table sends the same requests, so nothing tells the two apart.
The rule now fails closed, and holds for every statement that adds rows. That job selects through a view.

**A view was no consent.** Whoever copies from a view seldom knows that it asks for anything, as when dbt builds one model from another. A view now counts as the tables under it, and `berth.copy_deletes = off` is the way to ask for the rows alone.
The records are never carried through a view, whose reader may have no right to the keys. The error names the view, and tells such a reader that some feed has deleted some key.
`WITH NO DATA` is exempt by its words. A plan that scans nothing would not do, since a table may have records and no rows.
