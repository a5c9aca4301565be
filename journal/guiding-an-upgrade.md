# Guiding a rolling upgrade, and the Helm chart

**The problem.** A rolling upgrade has five ordered steps over hundreds of nodes, and the manual left the order and the waits to the operator. Kubernetes' own rolling update knows neither.

## The command

| Option | Why not, or why |
|---|---|
| It restarts the nodes itself, by a command that the operator gives | It would put names that workers choose into a shell, and needs a way for each service manager |
| It runs for the whole upgrade, and prints each node in turn | A script reads a line only after the last restart, when the cluster may no longer be ready |
| **It waits, prints one node, and ends** | Chosen. It keeps no state, so the same rule leads back from any step |

0.2.1 has no list of coordinators in SQL, so the URL must name them all. It also tells only its release and not its build, so the build is taken from the workers that it calls `up`.
The first version took any one of those, and named a coordinator twice: one that has just started calls every worker `up` until it has tried them. The command now waits until they are of one build.

## The chart

- Pods are replaced only when they are deleted, because the order runs across StatefulSets.
- There is no liveness probe. A worker that fetches a lost disk is unhealthy for as long as that takes.
- Nothing in the chart says `--vouch new`. A hook or an init container would say it again after the disks were lost, and begin an empty cluster in silence.
- Service links are off, since a Service named `berth` sets `BERTH_PORT` to `tcp://...`.

No Kubernetes was at hand. The test gives each pod a network namespace and the image's read-only root, and restarts all at new addresses, which is what differs most from machines.
