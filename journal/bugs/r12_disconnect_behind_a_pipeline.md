# A disconnect behind a long pipeline freed nothing

**How it showed.** With 330 KB sent behind a query, it ran until its timeout.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A disconnect was noticed only by reading, which stops 256 KiB ahead.

**Fix.** While it cannot read, the coordinator writes every 2 s: what it has waiting, or a `ParameterStatus` that changes nothing. The second write to a closed socket fails.

**Test.** `clients/test_stopping.py`, with a client that leaves and one that stays.

**Cost.** Such a disconnect takes 4 s to notice. A `COPY` that is held up gets these messages too.

**What failed.** Waiting for the hang-up would not do: it is queued behind the unread bytes.
