# A policy that came back read other columns

**How it showed.** The policy's other table had been made again, with two columns in each other's places. After `RESTORE TABLE` or `UNDROP`, ann got bob's rows.
An outside test of the operator's tools found it at c10d57bf.

**Cause.** Policies read by position, so that they follow renames, and only the position and the stored type were checked.

**Fix.** Before every append, the catalog looks for policies that come to read a table which they did not read in the version before (`policies/transitions.rs`). Each column must have the name that the policy knows, or have had it. So it does not matter which statement makes the link, or which table comes last. A restore compares with the definitions in its backup.
For this, a table remembers its columns' last 100 former names. Ids were tried on paper first: they change with `TRUNCATE`, an older table can be renamed into place, and a cluster that was put back repeats them.

**Test.** `tests/test_restored_rights.py`.

**Cost.** The former names are kept from feature version 7 on. At first, [restores lost them](restore_refused_for_a_policy.md).
