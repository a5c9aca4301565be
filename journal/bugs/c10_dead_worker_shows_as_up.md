# A dead worker was `up` if another had its address

**How it showed.** `berth status` succeeded, and its replicas were `ok`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A renewal named no addressee.

**Fix.** It names the cluster and the worker, and any other declines it.

**Test.** `faults/test_repair.py`.

**Cost.** Renewals are longer by a name.

**What failed.** The worker's number would not do: it learns that only by joining.
