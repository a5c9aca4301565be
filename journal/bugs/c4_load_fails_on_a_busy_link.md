# A large load failed on a busy link

**How it showed.** At 100 Mbit/s to nine healthy workers, a `COPY` of 40 MB ended in `58000`, "silent for 4.8s".
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A probe waits behind the frames that are being sent, so a frame that took 3 s counted as silence, and was then sent again.

**Fix.** While calls keep arriving, the answering end sends a probe unasked every 100 ms. That serves every call, a large link too. A flush's two minutes count from its last synced message.

**Test.** `faults/test_delays.py`.

**Cost.** Up to ten small frames a second on a connection that is receiving. Earlier builds take them as answers to probes, but send none.

**What failed.** Counting the bytes that the peer's kernel takes was dropped on paper: it takes megabytes for a paused process too.
