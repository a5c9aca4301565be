# Sound workers were given up as an outage of etcd ended

**How it showed.** etcd was paused for 48 s, with a short `replace-after`. As it came back, two of twelve workers were given up.

**Cause.** Workers refuse probes while their heartbeats fail, so all were overdue. Their heartbeats got through one by one, and the last few looked like a few that were lost.

**Fix.** When workers come back from an outage of more than a quarter, the rest get half of `replace-after` again (`controller/src/failure_detector.rs`).

**Test.** In that file.

**Cost.** A worker that really was lost in such an outage is replaced that much later.
