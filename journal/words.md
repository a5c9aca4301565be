# The field's words

**Problem.** A reader who knew DataFusion and Trino found Berth's files at once, and then stalled on its words. The glossary had 54
rows. "Hedge", "runtime filter" and "watermark" occurred nowhere, *pace* meant three things, and four types were named `Body`.
We had chosen short, plain words on purpose, and had been wrong about what is plain to a reader: it is the word that they already know.

The code, the settings, the metrics, EXPLAIN, the console and the documents now use the literature's word. The journal was not
rewritten, so its older entries need this table.

| Was | Is |
|---|---|
| share | assignment |
| unit | partition |
| piece, cutting, knife | skew split, skew splitting |
| body, step, flow, direct | fragment plan, operator, stream, native |
| lane, part | driver, morsel |
| driver (on a coordinator) | query execution |
| `exec/src/direct`; its `parts.rs`, `shortcuts.rs`, `repeats.rs` | `exec/src/operators`; `morsels.rs`, `fast_paths.rs`, `memoize.rs` |
| `examples/bodies`, `SHARES` | `examples/fragment_plans`, `ASSIGNMENTS` |
| held side, side that gives rows alone, searched side | build side, preserved side, inner side |
| hand over (to DataFusion's operator) | fall back |
| everywhere (rows) | replicated |
| turn (on a thread) | quantum |
| `berth_detoured_pages` | `berth_proxied_pages` |
| feed | input source |
| sieve | runtime filter |
| spread | distribution |
| held, holder (of an output) | materialized, producer |
| detour | proxy fetch |
| race, redo, stand-in | hedge, retry, replacement |
| lagging (attempt) | straggler |
| silent, patience | suspected, timeout |
| ledger, pace | load tracker, speed factor |
| gate, due | admission queue, deadline |
| holder (of a bucket), newcomer, guest | voter, learner, read replica |
| swap, turn, doubt | compare-and-swap, lock queue, in-doubt outcome |
| floor | GC watermark |
| team | copyset |
| lane, turn (of planners) | pool, slot |
| shunned | excluded |
| check-in, assignment (its reply) | heartbeat, desired state |
| ballot, carried, vote (on a commit) | quorum, reached, acknowledgement |
| driver (of a commit), `Machine`, `Part` | runner, `CommitMachine`, `BucketWrite` |
| `Place`, `Turn`, `Ticket` (in the catalog) | `LockWaiter`, `LockRequest`, `WaiterId` |
| fold, news | apply or replay, the log's tail |
| hold | pin, `VersionGuard` |
| beat, lapsed, roll | lease renewal, expired, session list |
| `Incoming`, handover, mover, shunned | `PendingMove`, promotion, rebalancer, backed off |
| absence, roll call, desk, in charge | failure detector, probes, membership, leader |
| upkeep | garbage collection (controller), maintenance (worker) |
| scribe | log writer |
| `Load`, `Budget`, `Claim` (in the writer); `Load` (in a session) | `BulkLoad`, `MemoryPool`, `FairShare`; `CopyIn` |
| crates `plan`, `engine`, `transport`, `keeper` | `types`, `exec` and `sql`, `rpc`, `controller` |
| crates `placement`, `supervisor` | `scheduler` |
| `berth.cutting`, `berth.racing`, `berth.guests`, `berth.paces` | `berth.skew_splitting`, `berth.hedging`, `berth.read_replicas`, `berth.speed_factors` |

Storage's inner words (link, shortcut, lot, pack) stay until its redesign, which will remove some of them.
