# A few idle cursors had everyone's costly queries refused

**How it showed.** Beside five cursors that nobody read, and an idle worker, another user's query got `53000`.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A query's estimate counted as work in flight until its last row had been read.

**Fix.** A query *rests* once its last row has left the workers, or when it has had no attempt for 200 ms (`scheduler/src/supervisor/rest.rs`). It then counts for nothing but `running-max`.
Before it starts another wave it asks for room again. Those that resume have as much again above their class's ceiling, so new queries cannot keep them out, and all of them at once at most double the work in flight.

**Test.** `clients/test_stopping.py`; `admission/capacity.rs` for the bound; the simulation's slow clients.

**Cost.** Under overload a `FETCH` may wait for other cursors. It is never refused, and its statement's timeout still holds.

**What failed.** Resuming without asking was dropped on paper: hundreds of cursors could be opened one by one, and read all at once.

**Tried since.** 24 costly cursors rested through a restart, and were then read all at once, with pauses and cancels. Each ended, and no query beside them was refused: lookups took up to 1.6 s, and the same costly query 26 s.
