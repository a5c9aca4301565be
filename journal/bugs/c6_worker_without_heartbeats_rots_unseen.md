# A worker whose heartbeats arrived nowhere fell behind, and looked well

**How it showed.** The coordinators that a worker's settings named were replaced. It missed a commit and never fetched it, while every sign was good.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A worker knew coordinators only from its settings, and nobody minded how old its desired state was.

**Fix.** Renewals carry their coordinator's address, and heartbeats go to those too. After 30 s of failed heartbeats a worker is not healthy, is `suspect`, and refuses
probes, which gets it replaced. Its replicas are `unknown`, as are those of a worker that is down.

**Test.** `faults/test_repair.py`: with replaced coordinators, and with heartbeats dropped. `faults/test_out_of_touch.py` also reads the rows from that worker alone.

**Cost.** Renewals, which pass only within a build, are longer. `system.replicas` has a third state. While etcd is away for 30 s, no worker is healthy.

**What failed.** Following any caller was dropped on paper. An empty disk could join another cluster that once had a worker at its address, and a stray copy of an embedded
catalog could win the workers over. So the disk must be of the caller's cluster, and the caller's catalog trusted.
