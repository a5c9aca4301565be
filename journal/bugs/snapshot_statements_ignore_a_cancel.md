# A cancelled DROP SNAPSHOT waits for keepers, and commits: still open

**How it showed.** So does `CREATE SNAPSHOT`. An outside test of the catalog found it. 0.2.0 has it too.

**Cause,** by reading. They pass no interrupt to the catalog.

**Test.** None yet.
