# The gate shed a burst on an idle cluster

**How it showed.** `test_shuffles_whose_inputs_would_fill_their_workers` sends 150 queries at once. Up to 79 got `53000` after 1.2 s, though all could be answered in 6.

**Cause.** The gate sheds at once if refusals behind it are over a tenth of the answers. Its rates are never zero, so that they can divide. With no answer yet and no refusal, both were the same tiny number, and the test held.

**Fix.** It also takes one recent refusal (`scheduler/src/admission/gate.rs`). The test is unchanged.
