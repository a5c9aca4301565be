# A long transaction beside a feed

**The problem.** A statement reads its transaction's changes from a private head. Once another has committed to the bucket, all of the transaction's segments are linked again, on the new head.
So 3,000 one-row `UPDATE`s beside a feed wrote 30 MB of links.

| Option | Why not, or why |
|---|---|
| Put the others' commits on top of the private head | Not built. Blind changes would take effect in another order than at the commit |
| Merge the transaction's segments | Not built. Each tombstone names the head that it was read at, and a savepoint must be able to part them. It alone would mend every case |
| **Link nothing for a statement that cannot see its transaction's changes** | The coordinator keeps the keys that were written, and compares them with each scan's ranges (`writer/src/transaction/own_keys.rs`) |

A conflict is then reported by the commit, and not by the next statement. Since that is a small loss, it begins only after 32 writes.
The third hundred of `UPDATE`s or `DELETE`s by key now writes under 1.5 times what the first hundred does, which a test holds it to.

**It is a partial mend.** An `INSERT` into a keyed table still links, to report a duplicate at once. So does a statement that meets a key which was written, or has no range on the key.

## Drivers' batches

Each round of a batch leaves tiny segments, and each of those was searched for the keys of every later one. Their hashes are cached already, and now rule nearly all of them out.
For 15,000 `UPDATE`s by JDBC, in two pairs of runs on a busy host, the workers' CPU for a row went from 339 and 260 µs to 187 and 132. The rate rose by 39% and 48%. It is still the square, with a smaller constant.
