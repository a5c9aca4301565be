# One old disk hid an unfinished change of keepers

**How it showed.** A change to other keepers reached its last step, and stopped. One keeper had missed it, and another forgot it with an old disk. Those two went on under the old list. After the store was put back, the new list served without their commits.
The simulation found it, in 3 of 30,000 seeds. It has not been shown on real nodes. 0.2.0 has the same rule.

**Cause.** An unbroken store makes up for what restarted keepers have forgotten. But it had every version, and only the last step of each change.

**Fix.** A repair records a change of keepers in the store before it sends the joint step. While that record is later than the best term that is found, restarted keepers do not count, so all must answer.

**Test.** `one_old_disk_does_not_hide_an_unfinished_change_of_keepers` in the simulation.

**Cost.** The key `change`, from feature version 7 on. One more write for a change of keepers, and three more reads for a repair.
