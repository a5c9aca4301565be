# A restore made huge segments of long values

**How it showed.** By reading the code. In a test of the cut alone, a file whose long values lay together gave one segment with nearly
all its bytes.

**Cause.** A file was cut by its average row, and the values of columns that were added later were not counted.

**Fix.** It is read a row group at a time, and cut by its rows' own bytes. The number of segments still follows from the listing alone.

**Test.** Those of `crates/backup/src/cut.rs`.

**Cost.** The old cut is kept for as long as a worker of an earlier build is a member, since all replicas must cut alike.
