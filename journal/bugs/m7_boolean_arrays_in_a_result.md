# Long boolean arrays took a coordinator past its memory

**How it showed.** 3,000 arrays of 200,000 took one of 256 MiB to 675 MiB.
An outside test of limits found it at c10d57bf.

**Cause.** A whole page was put into Arrow's row format for its digests, at ten bytes for each bit.

**Fix.** Pages are halved until a part is small. The digests are the same.

**Test.** `test_costly_statements.py`.

**Cost.** A pass over each page's lengths.
