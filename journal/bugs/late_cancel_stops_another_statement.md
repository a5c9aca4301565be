# A cancel that arrived late stopped another statement

**Who found it.** A reproduction from outside, with a balancer and a cut of 5 s.

**How it showed.** A driver's cancel went to a coordinator that could not reach the session's. When the cut healed, the kernel delivered the call, and a later statement got `57014`.

**Cause.** A call that is given up may still arrive. The cancel's nonce spared a later statement only if another copy had come in time.

**Fix.** A cancel that is passed on takes two calls. The first notes which request the session is at. The second is sent only once the first is answered, and stops only that request.

**What that broke.** A tester from outside stalled the session's coordinator for 4 s. The first call was answered too late, the second was never sent, and the query ran on. So a cancel that nobody has claimed is now tried again for two minutes, after the client's call has returned: `coordinator/src/peers/cancels.rs`. The answer to such a late aim says how old the request is, and it is stopped only if it is older than that return. Both are durations, so no clocks need agree.

**Also weighed.** Keeping the client waiting until all have answered, which blocks a driver for as long as any coordinator is dead. Resetting the connection when it is given up, which leaves the seconds before that. A date in the cancel, which would lose cancels to a wrong clock.

**Test.** `coordinator/src/sessions.rs` has each order of arrival, and `clients/test_stopping.py` the stall.

**Cost.** One more round trip for such a cancel. Earlier releases cancel at the first call, as before, and decline the late aim, call 29. A cancel with an unknown key costs one more call to each coordinator. Late tries do not go through workers, and at most 1,024 cancels have them at once. `pg_cancel_backend` still takes one call.
