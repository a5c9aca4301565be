# Rolling upgrades

## The problem

Nodes compared builds in their greeting, and hung up. Messages were postcard, which has no names or tags, and a fragment's plan means
the same only to one build. So an upgrade stopped the cluster, and had no way back.

## The encoding

| Option | Why not, or why |
|---|---|
| Protocol Buffers for all but queries | A second definition of every type that the catalog and the workers share, and conversions both ways |
| MessagePack with names, always | A desired state repeats its fields' names for every replica, every 2 s, and is decoded on the worker's one I/O thread, in front of dashboards. Not measured: we did not need to pay it |
| **Names only between builds** | The greeting already tells. One bit of the frame says which encoding it has, and the reply follows the call |

A call that is made before the greeting has come back is sent with names. So every connection's first calls use that path, in every
test, and it cannot rot unseen. A frame without names is never decoded by another build, whatever its sender believed.

## Queries

Query messages never have names, so a worker of another build declines them, the renewal of leases among them. The coordinator then
counts it as down, and placement needed no change. The price is that a coordinator may have one zone for a while, and that the order
of the steps matters. A plan format that passes between builds would lift both, but would freeze the operators.

An operator who upgrades a coordinator first would have it fail every query with `58000`. Instead it stands aside, with the `57P01` that
clients already handle. It does so only if another coordinator's build has every bucket: otherwise a cluster that had lost a bucket
would refuse even the `DROP TABLE` that mends it.

## The feature version

An earlier coordinator would pass over a new field of the catalog, and leave it out of its next checkpoint. So what is new is used only
after `FINISH UPGRADE`. A build that reads a higher feature version than it knows stops serving, in the way that it does for an unknown format.

## Two real builds

`scripts/faults upgrade` went from 1085a2e to the code of 7c97f33, back, and forward again, with 9 workers and 3 coordinators on a
busy host. The two differ in 315 files under `crates`, and in their feature versions. In 36 restarts, 64,426 answers were checked and
1,820 transactions confirmed. Every promise held. The only failures were 78 of `57P01`, all on a coordinator that was stopping, and the
longest query took 0.39 s.

By hand, with the same two: `CREATE ROLE` was refused until `FINISH UPGRADE`, that was refused while an old coordinator ran, and afterwards
neither an old worker nor an old coordinator would serve.

That try also showed the weak point: nothing forces a new feature to ask for the feature version. Schemas, plain views and the new column
types came between those builds and do not ask, and after a `CREATE SCHEMA` the earlier one could not read the catalog. It was never released, so we
left that. Before a release, the script should run from the last one, with a load that also tries what is new.
