# Conflicts

## The problem

A commit that lost the compare-and-swap used to link again on the new head, blindly. For `SET n = n + 1` that loses an update.

| Option | |
|---|---|
| Fail if a bucket's head has moved since the read | A feed touches every bucket each second, so nearly every UPDATE would fail. Not built |
| Lock keys or tables | Needs a lock service, leases and deadlock detection, and a paused coordinator would hold up the feed. Not built |
| **Check keys as the commit is linked** | Built |

## The replicas check

A statement's tombstones name the head that it read. A replica still has the segments of the commits since then, because the statement's pin holds the
watermark back, and looks the keys up in those with the same code that finds rows. The check is against the very parent that the compare-and-swap
names, so it needs no state of its own and no further round trip, and a commit that links again is checked again. A feed's changes name no head, and never fail.

A replica that was refilled meanwhile may have only a peer's shortcut, and abstains. If a majority cannot check, the commit gets `40001`: we would rather
have a needless retry than trust a minority.

In a table without a key, a tombstone conflicts if one of those commits has deleted an equal row that it read, or if no equal row is left.
In either kind, so does an expiry that covers the row.

## Who retries

A statement that is its own transaction is run again by the coordinator, since the client has seen nothing. Of n that race for one row, n - 1 would fail each
time, so a coordinator queues them by row. The queue decides nothing. In the harness, with six clients on three coordinators and three counters, 3,526 increments
were confirmed through 201 faults and none got `40001`. Of 3,478 transfers in blocks, 63 did. What the queue saves was not measured.

## Reading one's own changes

The alternative was to send a transaction's rows with each of its queries, and apply them there: a second way to read, and one that is bounded by memory.
Instead the changes are linked onto *private heads*, which no catalog names. A query reads those like any head, so it is distributed, retried and
exact under faults for free. It costs a round of links, with their syncs, before each statement that follows a write.

## Labels

A label is in the commit's own catalog entry, so it is there exactly if the commit is. The catalog keeps 128 bits of the last 10,000, which bounds its
size. A time limit would not have.
