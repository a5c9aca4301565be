# One role could forge another's label

**How it showed.** A role with no grant used a label with the digest of another role's next one. That load then succeeded and stored
nothing.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** The digest was two chains of an unkeyed 64-bit mix, which can be run backwards, and all roles' digests lay in one queue.

**Fix.** A label is kept under its role's name, by 128 bits of BLAKE3. The old queue is still searched by the old digest, and no client
adds to it. A commit takes the form that the version before it allows, so two tries on either side of `FINISH UPGRADE` find each other.

**Test.** `a_label_with_the_weak_digest_of_another_does_not_pass_for_it` and
`labels_from_before_an_upgrade_keep_their_form_and_stay_valid` in `crates/catalog/src/labelled.rs`.

**Cost.** It takes effect at feature version 3. The old queue, of 250 kB at most, stays in the catalog.
