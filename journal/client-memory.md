# Memory held for clients

**Problem.** A check from outside, at 5970c6f, found three ways for one client to hurt the rest. Without a login, 150
unfinished request bodies took a coordinator from 0.4 to 2.6 GB, and 4,096 one-byte connections blocked `/healthz`. With a
read-only login, 160 cursors held 2.2 GiB. Every buffer had a bound of its own (16 MiB a request, 32 cursors a session), but
nothing bounded their product.

## Before the login

The console's log-out read a body without a login. So did Flight SQL, which nobody had reported: tonic decodes a message
before it calls our handler. Now one middleware logs in before any route that reads a body, so a new route cannot forget to.

| For the connections | Why not, or why |
|---|---|
| Stop accepting at a bound (the old way) | Whoever holds the bound's worth of sockets locks out the probe. |
| A port of its own for health | The same attack works on that port. |
| A shorter timeout | The attacker only has to dial faster. |
| **Always accept, and evict the oldest connection of the address that has most** | Chosen. A probe needs its place for milliseconds. |

These were weighed, not measured. No connection is evicted in its first half second, so that the clients of a coordinator that
has died do not evict each other when they all come at once. The same type guards the PostgreSQL port, the nodes' port and a
worker's HTTP port, which had no bound at all.

## After it

All that is held for a client is charged to its user, within the coordinator's `--memory`. A user may have half. Charges of
over 1 MiB may fill only three quarters of that, because 2,000 dashboards usually share one login with whoever is greedy.

A charge that fails is an error and not a wait: what stands in the way is a cursor, which may stay for ten minutes. While a
statement runs, the connection's read-ahead is not charged. A refusal there would drop a commit in flight and yet say that nothing
was committed, which the first version could have done.

`tests/faults/test_hostile_clients.py` gives a coordinator 256 MiB. With 60 unfinished bodies, 5970c6f grows from 71 to 968 MiB.

## A stray 53200

With 1,800 clients and a killed worker, four small queries failed with "this query and others have used up a node's memory".
That run was not repeated, but 24 clients of one worker with 64 MiB give the same error on 5970c6f. It blamed a query for what
others held. Such a lane now queues for the memory, and after 20 s its query is refused as busy (53000).

## Address randomisation

The binary was linked at a fixed address, which made an instance 11% cheaper side by side but
[did not show end to end](cost-of-an-instance.md). It parses what strangers send, so it is position-independent again. That costs
each worker about 5 MiB of relocated tables. It later [did show](one-executor.md#many-workers-on-one-host): a sixth of the queries a second, with 19 workers to a core.
