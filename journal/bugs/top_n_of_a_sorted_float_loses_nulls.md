# A top N over a table sorted by a float lost its NULLs

**How it showed.** A property test of scans failed on another machine, with a seed that no earlier run had drawn. It was a wrong answer.

**Cause.** A top N that begins with NULLs took a row group to have none if the next one's zone had a value. That holds for a sorted column, but every zone of floats is the whole range, so it always seemed to.

**Fix.** That conclusion is no longer drawn for floats (2f1aef15, which has the test). Property tests now have fixed seeds, so that a failure comes on every machine.
