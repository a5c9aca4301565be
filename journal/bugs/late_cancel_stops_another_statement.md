# A cancel that arrived late stopped another statement

**Who found it.** A reproduction from outside, with a balancer and a cut of 5 s.

**How it showed.** A driver's cancel went to a coordinator that could not reach the session's. When the cut healed, the kernel delivered the call, and a later statement got `57014`.

**Cause.** A call that is given up may still arrive. The cancel's nonce spared a later statement only if another copy had come in time.

**Fix.** A cancel that is passed on takes two calls. The first notes which request the session is at. The second is sent only once the first is answered, and stops only that request.

**Also weighed.** Resetting the connection when it is given up, which leaves the seconds before that. A date in the cancel, which would lose cancels to a wrong clock.

**Test.** `coordinator/src/sessions.rs` has each order of arrival.

**Cost.** One more round trip for such a cancel. Earlier releases cancel at the first call, as before. `pg_cancel_backend` still takes one call.
