# An entry named chunks that etcd had lost

**How it showed.** etcd was restored from a snapshot in the middle of a commit of over 512 KiB. The commit was confirmed. The other coordinator then gave `58000`, and none started again.
An outside test of the keepers found it in 0.2.0.

**Cause.** The chunks were written once, and the compare-and-swap that names them was sent again after the repair. Nothing tied it to them.

**Fix.** Each chunk is written only if the one before it is there, and the record only if the last is (`catalog/src/log/chunks.rs`). An append whose place is still free writes its chunks again.
A guard on every chunk would pass etcd's limit of 128 for one transaction.

**Elsewhere.** A checkpoint and a repair's replacement of the log had the same gap, and have the same guard.

**Test.** `tests/test_catalog_chunks.py`. The simulation's store has no chunks.

**Cost.** One more comparison in such a transaction.

**Left.** An etcd that 0.2.0 has already left like this is not mended by itself. Emptying it, as after the loss of all its disks, loses nothing.
