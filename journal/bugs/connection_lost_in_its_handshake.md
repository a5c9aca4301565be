# A connection that was lost in its handshake shut a coordinator out for 20 s

**How it showed.** The check from outside had a firewall reset the workers' ends of a coordinator's connections for 1.5 s. Queries and commits then got `58000` for 22 s, with every node healthy.

**Cause.** A silent connection is kept for 20 s if the peer's kernel has taken all that was sent, [since the peer may only be starved](../starved-workers.md). That relies on a probe, which draws a reset
from a kernel that has lost the connection. During the handshake no probe is written. A machine that lost power at that moment would have had the same effect.

**Fix.** TCP's keepalive asks once a second until the peer has greeted (`rpc/src/stream.rs`). A starved peer's kernel answers it, so that peer keeps its connections.

**Test.** `test_a_connection_that_is_lost_in_its_handshake_is_dialled_again` in `faults/test_recovery.py`.

**Cost.** A few system calls for each dial, and a second descriptor while it lasts. No packet, unless a handshake takes over a second.

**What failed.** Nothing.
