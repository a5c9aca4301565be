# Two lost messages, 12 s apart, had a result made again

**How it showed.** The simulation's seed 8028299 reported a hang. A partition that takes 15 s was computed four times.

**Cause.** A reader's complaint of a producer counted as a witness for the rest of the query, even after its retry had read that very output.

**Fix.** The retry's success settles the complaint.

**Test.** That seed, in `simulation/tests/seeds.rs`.

**Cost.** A producer that only some workers can reach keeps its outputs for longer, and each reader that cannot is moved.
