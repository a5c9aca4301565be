# A drain failed a large result

**How it showed.** A cursor over an order by `random()` got `58000` some seconds after a worker was drained, though no node had stopped.

**Cause.** Coordinators stopped renewing their leases on a worker once it was removed, so it freed all that it held. And a fragment without a scan was placed on a draining worker as on any other.

**Fix.** A removed worker's lease is renewed for as long as it answers. Fragments without a scan go to a draining worker only if no other is up.

**Test.** `test_members.py`.

**Cost.** None. Stopping the worker while it holds outputs is like any other stop.
