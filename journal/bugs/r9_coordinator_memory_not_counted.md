# One role could take a coordinator past its memory

**How it showed.** With 784 MiB allowed, each of eight cases reached 970 MiB or more: a repeated parameter, a short INSERT into a wide table, names of savepoints,
long errors, prepared INSERTs, idle cursors, one `jsonb`, and 800 comments.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** Quotas charged what a client had sent, and not what was made of it.

**Fix.** What can be far larger than its input is sized first, and charged before it is made.

| | Now |
|---|---|
| Plain INSERTs | Their cells and rows are charged. Over 32 MiB of rows are left to the planner |
| `jsonb` and arrays | `reading_bytes` bounds them, for parameters of all three protocols and for every format of COPY |
| Arrow and binary COPY | A batch is cut by what its rows will take, with repeated values and columns that are left out |
| Results | A page of over 1 MiB carries a charge until the client asks for the next. Fewer large ones are fetched at once |
| Errors | A message loses its middle where it is made, and records count theirs |
| Savepoints | Charged, with their copies of the settings. Their names and cursors' may have 1 KiB |
| Comments | One that follows an edit of the same table is merged into it, unless a savepoint lies between |
| Also charged now | A running query's plan, a transaction's first rows, described columns, Flight's dictionaries, HTTP's notices, and a connection's buffers over 8 KiB |
| And | The copies that running a prepared statement makes, those of a large plan in messages and of a large batch as Arrow, an unread EXPLAIN, and a COPY's defaults and builders |

**Test.** `faults/test_coordinator_memory.py`.

**Cost.** Statements that passed uncounted can get `53200` on a small coordinator: with 512 MiB, a result with several rows of over 45 MB.
Kept plans have a sixteenth of `memory`, where they had 256 MiB. Arrow and binary batches have 8 MiB, as those of text do.

**What is left.** Charges are estimates: under floods of up to 9,000 connections, a coordinator of 512 MiB had 256 charged at most and peaked at 515, loads included.
