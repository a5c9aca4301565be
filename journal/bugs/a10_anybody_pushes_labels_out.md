# Any role could push out everybody's labels

**How it showed.** After 10,000 empty labelled `COPY`s into a temporary table, another role's repeated load was stored twice.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** One queue of 10,000 served all roles.

**Fix.** Each role has its own 10,000. Beyond 100,000 in all, the role that has most loses its oldest, but never one of the cluster's
last 10,000. Only evicting from the fullest role of one queue would still have let a stranger halve a loader's labels.

**Test.** `no_role_pushes_out_the_labels_of_another` and `many_roles_together_lose_the_oldest_of_those_that_have_most` in
`crates/catalog/src/labelled.rs`.

**Cost.** Up to 3 MB in a checkpoint, where it was 250 kB. It takes effect at feature version 3.
