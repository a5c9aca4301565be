# A cancel misses a coordinator that is cut off from etcd too: still open

**How it showed.** Its query ran on, and `CANCEL QUERY` gave `42704`. An outside test of the catalog found it. 0.2.0 has it too.

**Cause,** by reading. Detours go only to coordinators that are listed, or were heard within 3 s.

**Test.** None yet.
