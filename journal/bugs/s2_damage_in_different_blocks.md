# One flipped bit on each replica made a bucket unreadable for good

**How it showed.** Three replicas each had one bit flipped, in different segments of a tail or in different blocks of a sealed file under
128 KiB. Every block had two good copies, and yet queries got `58000` from then on.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A peer offered a head only if it could prove all of it. The one fallback was for sealed files of their own.

**Fix.** `replication/src/mend.rs` takes that fallback's place. A replica asks every peer by id for what its own links lack. If no copy is sound,
it fills the failing blocks of one from the others, and as a last resort takes each byte from the majority; the checksums judge the result.
If it still lacks the head, it takes the peers' unproved links that lead there, and does the same for them. A segment that was too damaged for
the index at start-up is offered as well. A published seal is installed from its candidate even if the base is gone.

**Test.** `replicas_that_are_each_damaged_elsewhere_mend_each_other` in `crates/replication/tests/peers`: a segment each, a link each, a block
each, and an empty disk beside two damaged ones. `copies_of_a_segment_that_are_damaged_in_different_bytes_make_a_sound_one` in `crates/storage/tests/unreadable.rs`.

**Cost.** `Describe` and `FetchSegments` each have one more field, which fcc8f3c passes over. A replica that could not be mended may wait 8 s for
the next try. Replicas that merged the same rows in different orders have no blocks of that segment in common, so if all of those copies are damaged it stays lost.
