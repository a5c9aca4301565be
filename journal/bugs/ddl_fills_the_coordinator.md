# A role with no grant ended a coordinator with DDL on a temporary table

**How it showed.** Each of three took a coordinator with 768 MiB of `memory` past 1.6 GB in three seconds: a `GRANT` that named one table
and one role 6,000 times each, an `ALTER TABLE` that added 200 columns with defaults of 20 MB, and a transaction that renamed a column
of a large definition to and fro.

**Cause.** A transaction's edits were neither counted nor limited. A `GRANT` makes one for each pair, and each `ALTER` keeps a copy of
the definition, whose size was checked only at the statement's end.

**Fix.** Edits count against their user's memory until the commit, those of a `GRANT` before they are made, and may have 128 MiB when
encoded. A name that is repeated counts once. A definition's size is checked as each column is added.

**Test.** `test_no_grant_fills_a_coordinator` and the next, in `tests/test_catalog_limits.py`.

**Cost.** A new [limit](../../docs/limits.md#the-catalog). Each statement of DDL adds up the size of its transaction's edits.
