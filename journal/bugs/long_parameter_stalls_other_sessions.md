# A parameter of long numerics stalled other sessions

**How it showed.** While a coordinator with one thread read 300 times `1e131000`, another session's `SHOW` waited 2.9 s, on a lightly optimised build. It was a known issue.

**Cause.** Parameters were read on the thread that serves the sessions.

**Fix.** That thread's other work is handed over before a parameter of over 100 KiB is read, counting the digits that it implies.

**Test.** `crates/frontend/src/session/prepared.rs`.

**Cost.** One handover for each such parameter. Its own cancel is heard only once it is read.
