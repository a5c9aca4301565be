# A very long result took thousands of round trips

**How it showed.** The simulation's seeds 7018649 and 7019149 reported a hang: after 60 s each had sent a result in 850 or 6,000 waves, and was not done.

**Cause.** A wave and a delivery kept their first size however long the result went on, and each costs round trips that nothing overlaps.

**Fix.** Both grow by their first size for every 128 waves' worth that the client has had, up to four times. The coordinator first reserves the room to hold such a delivery back; without it they stay as they are.

**Test.** Both seeds are in `simulation/tests/seeds.rs`, and end within 30 s. The floors on hard events there are doubled, to suit 1,000 seeds. To meet them, half the storms also take
outputs from under a result that has begun, and `--stress overload` adds bursts of queries.

**Cost.** A result of over 1.5 GiB holds 72 MiB of the coordinator's memory, and not 24.

**What failed.** Growing the waves alone was dropped on paper: one that is too large to hold back cannot be made again if it calls `random()`.

**Second reading.** The changes to the simulation are at least as strict as what was there. No check and no bound was loosened, every floor is twice what it was, and the seeds are the same. Outputs that are taken
from under a result do change the later course of half the storms, and raise the replays from 39 to 92. So seeds 0 to 999 were also run without that: all held, and met the old floors, and all the new ones but that on replays.
A storm may fail a query, so those faults look for wrong rows, hangs and leaks, and not for needless errors.
