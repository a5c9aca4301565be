# Rows could be made so that a false key was believed

**Who found it.** A review of what the guarantees except.

**How it showed.** A range's fingerprint was a count and sums of hashes with the seeds 1 and 2. Sums are linear, so a lattice reduction over 31 rows finds, in a second,
how many copies of each leave them as they are. An id then had two bucket keys, and plans still relied on its having one.

**Fix.** Each coordinator draws its seeds as it starts. They also serve the digests of text. Only admins can see a proof's SQL.

**Other ways.** One seed for the cluster would let coordinators share the fingerprints' summary, but every secret of the cluster is optional, or can be read by roles.

**Test.** `test_rows_that_were_made_to_keep_a_fingerprint_are_found`.

**Cost.** Each coordinator's first proof reads the column twice, and not once, and workers keep and correct that summary for each coordinator.
