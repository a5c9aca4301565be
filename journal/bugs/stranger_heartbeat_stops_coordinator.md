# A heartbeat from a stranger stopped a coordinator

**How it showed.** One heartbeat under an unknown name, with a large version, left the coordinator refusing every statement until a restart.

**Cause.** Any worker was believed that the catalog was behind.

**Fix.** One that is no member is turned away, unless the catalog has no members to be its witnesses. The shared key can still claim a member's name, so
`docs/operations.md` now lists all that it can do.

**Test.** `controller/src/heartbeat.rs`.

**Cost.** None.
