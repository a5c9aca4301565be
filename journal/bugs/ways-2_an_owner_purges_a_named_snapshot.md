# An owner who was no admin still purged a table from a named snapshot

**How it showed.** An outside test of o9's fix truncated, renamed and purged a table in one transaction. It also made the snapshot between
`DROP TABLE ... PURGE` and `COMMIT`. Either way the snapshot gave `72000`.

**Cause.** `check_purge` found the committed table by its present name, and nothing repeated the check at the commit.

**Fix.** It follows the transaction's own replacements by id. Unless the user is an admin, the commit relies on `Premise::InNoNamedSnapshot`.

**Elsewhere.** `PURGE TABLE` shares the check. An admin's notice names only the snapshots that there were at the statement.

**Test.** The two tests of an owner's purge in `tests/test_named_snapshots.py`.

**Cost.** Such a `COMMIT` gets `40001`. Premises are not stored.
