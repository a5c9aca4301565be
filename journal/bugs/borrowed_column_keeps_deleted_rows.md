# A borrowed column went on joining rows that were deleted

**Who found it.** A reproduction from outside, after reading what each key names.

**How it showed.** One query joined by (a, b, c), and another by (a, b) and read c. After rows with a NULL in c were deleted, the second still counted their partners.

**Cause.** Both scan (a, b, c), and a tally's key named the scan but not how many of its columns are keys. A row with a NULL key is in no digest,
so the second query could take the first's tally, in which nothing had changed.

**Fix.** A tally is computed from one value, `Tallied`, which its key names whole. Records of another build are never read, so none with the old key survives an upgrade.

**The other keys.** Those of summaries, slots, pieces, hulls, spans, rollups, proofs, plans, results, stencils, shapes and folds were read against what
each value is computed from. Only [constant timestamps](timestamp_is_taken_for_an_instant.md) were lacking.

**Test.** `test_a_column_that_is_lent_shares_no_digest_with_the_same_one_as_a_key`.

**Cost.** None.
