# Definitions had no size limit, and past 512 MiB no worker could join

**How it showed.** A role with no grant added a column with a default of 50 MB to each of eleven temporary tables. Every heartbeat then failed, and a worker that
restarted never came back.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Every heartbeat's reply has all retained definitions in one frame, and nothing limited a name, an added column's value, or the number of tables and buckets.

**Fix.** A table takes *room* in the catalog for its definition and its buckets (`catalog/src/room.rs`). A definition, a role, all roles and the cluster each have a
[limit](../../docs/limits.md#the-catalog), which is checked before every append. A draft names its creator, so that tables that are not committed count for their role.
Only growth is refused, so a catalog that is over a limit still opens, and its tables can be dropped.
And a coordinator sends a definition to a worker once, and not every two seconds: within the limits, one role could still have filled the network.

**Test.** `tests/test_catalog_limits.py`, and the unit test in `controller/src/desired_state.rs`.

**Cost.** A statement that creates a table or lengthens a definition adds up the room of all tables. A draft, a heartbeat and its reply have new fields, which the build before passes over.
Its workers are still sent every definition.

**What failed.** `TRUNCATE` made its draft before the privilege was checked, and that counts for the table's owner until the transaction ends. So thirty refused ones, each
rolled back to a savepoint, let a stranger fill the cluster's room, and the admin could neither create nor truncate. The privilege is now checked first.
