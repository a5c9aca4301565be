# A repeat is skipped or stored only with proof

**Problem.** [The last rule](judging-repeats.md) listed the writes that spoil a verdict, and took all others for harmless. Fifteen reproductions lost or doubled a load in 0.3.0.

**Choice.** List what is harmless: labelled rows, expiry, layouts and renames. A repeat must be the same load. One function, `Snapshot::holding`, answers for labels and for `RESUME`, and its answer is a premise of the commit.

| Option | Verdict |
|---|---|
| Note whether a load deletes, and let additions spoil only those | Fewer refusals, but one more list of exceptions |
| Let a restore concern all later loads, as before | With any write ending a proof, a plain retry would be refused for ever on a table that was once restored. So a restore in place concerns only the loads between its source and itself |
| The same for a restore under another name | No: its rows may be copied back at any time. The owner ends that, for later loads only |
| A new record of tables' identities, in place of ids and names | It could be written only from feature version 9, so the present record would have to stay beside it. Not built |
| Refuse every label from before feature version 8 that a restore concerns or brings | It would delete a few hundred lines. But the replay must work in an unfinished upgrade, and a 0.2.1 backup's loads must be skipped in a new cluster |
| `ALLOW LABELS` in place of mending a list with NULLs | That step is in 0.3.0's manual and errors. Both work |

**The aim of less code was missed.** The labels' files had 2,550 lines and have about 3,100, tests included. `RESUME`'s exception for deletes and the commit's own checks of labels went.
What came is the comparison of loads, and what keeps 0.2.1 right after a rollback. All that serves feature version 7 can go with the upgrade from 0.2.1.

**Where an old build decides.** Coordinators of 0.2.1 and 0.3.0 judge by their own rules. Their checkpoints drop what this build derives from the log: later names, the overflow of labels, and since when all writes are noted.
A label from before feature version 8 has no digest, so its own role's other rows pass for a repeat. Refusing would stop plain retries.

**Before feature version 8** a load is stored again if its table was made after it, went back to before it, and has had no write without a label. A labelled transaction with other writes says so by an `Edit::Fill`.
The restore's gaps stay unknown to 0.2.1, which would otherwise trust them without its own tracing.

**The digest** has a loose part, for other roles, and since feature version 9 an exact one of 16 bits, for a role's own loads. So loads that differ only in where their values are pass for the same once in 65,536 times.
The order of rows counts in neither, since workers read files side by side. The same upserts in another order are therefore a repeat.

**An outside trial of this rule** found five holes within minutes, all mended. The worst was new: one restore of a table vouched for a later one of its list, so `RESUME` doubled files that 0.3.0 refused.
A part that a restored list has not taken now always counts, until a later run or the owner has seen to it. The others: the exact digest called a repeat another load after a change of columns, a later snapshot passed for holding a load that its table never took,
a staged load from 0.2.1 got `40001` for ever, and a pipeline's first `COPY` of files was left out of the digest. The model had found none of them.
It then found that `RESUME`'s second check of unlisted parts, which I had taken for redundant, kept a file from being doubled after `ALLOW LABELS` or a swap. That check is back.
Two holes before feature version 8 stay open, with no fix tried: a backup lacks the overflow of labels, and a mended list still vouches for a table that is swapped in.

**The model** (`tests/repeats.py`) runs on real clusters, since half of these bugs lay in the writer and the frontend. It knows only rows, and which of them SQL alone has taken.
On 0.3.0, 29 of its first 36 histories fail, most on another load that passes for a repeat, and others on `RESUME`'s lists, a load that was renamed into place, and a layout.
With the steps for those left out, 10 of 60 fail, by a refill that loses a feed's delete or doubles a load.
This build passed 1,050 histories of 40 steps, and 122 of 30 steps in unfinished upgrades from both releases, after the model had found one more bug there. That is far from the 100,000 that an in-process model could run.
It draws no mixed builds or rollbacks, which have written tests.
