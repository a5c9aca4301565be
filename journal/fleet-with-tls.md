# 600 workers with a core each, and TLS

## The question

Does the target, a p95 of 3 s from 150 clients beside commits and a failing worker, hold on 600 workers with a core each, with TLS, on sealed files and the present executor?
[The last such run](fleet.md) had none of the three.

One host leaves that open. There, [600 workers](many-workers.md) share 32 cores, so their p95 of 5 s measures the sum of their CPU time. Bad placement is hidden, since a busy worker simply takes
an idle one's core, and there is no network. Placement has also changed since: fragments now go to their buckets' homes.

The smallest cluster that answers it has 600 cores for workers. We begin with 72 and 192 workers, and go on only if those hold.

Monday's `marts` gets no cluster while `monday` [fails on one host](monday-figures.md): more machines could add nothing to that answer.
