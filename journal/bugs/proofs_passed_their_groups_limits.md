# Proofs of keys passed their group's limits, and were made again and again

**Who found it.** Two reproductions from outside, past the usual number of tables and under a strict resource group.

**How it showed.** A role with `concurrency = 1` and `cpu_time = '100ms'` had many proofs run at once, each over a whole table, in none of its group's metrics.
And once dashboards rested on over 64 keys, half of the cluster's capacity became a lasting overload, though no table changed.

**Cause.** A proof was admitted in the role's own share, which has no limits. And a coordinator kept 64 records, each with a claim's tested ranges and its ledger.
An evicted claim lost its verdicts, and was priced again as a first proof, at a fiftieth of its cost.

**Fix.** A proof is in the share of the query that began it. It begins only if that group has a free place, and ends at the group's `cpu_time`.
Ledgers are small, so 16,384 are kept, apart from the ranges, which have 32 MiB. A claim that loses its ranges keeps its verdicts, and the true price of its proofs.
Only two proofs that may read a whole table run at once on a coordinator.

**What else was weighed.** A proof could use the place of the query that waits for it. But a first proof outlasts that query, and would then be cancelled each time.

**Test.** `tests/test_proofs_limits.py`.

**Cost.** A group with `concurrency = 1` never begins a proof. It still uses the verdicts that others have paid for.
