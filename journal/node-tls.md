# TLS between nodes is on by default

**The question.** `berth up` could leave TLS off on loopback. Then the benchmark and the tests would not run what real
machines run, so it stays on unless it costs too much. `--no-node-tls` is there to measure that.

60 one-thread workers, freight at scale 0.1, 40 clients, 26 messages a query. Three pairs of 10 s runs, taken in turn on
a busy host. CPU for each query, in ms:

| | workers | coordinator |
|---|---|---|
| TLS | 5.8, 5.5, 6.1 | 1.6, 1.6, 1.7 |
| none | 5.6, 5.1, 5.9 | 1.5, 1.4, 1.6 |

About 5% on the workers and 9% on the coordinator, in the same direction in each pair. Queries a second varied more between
runs (678 to 1,074) than between the two. This leaves out handshakes, which a cluster pays when it first uses each
pair of nodes.
