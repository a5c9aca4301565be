# One etcd disk of an earlier history stopped all three members

**How it showed.** etcd was founded anew. Later one member got a snapshot from before that. If it won the election, no member became healthy. An outside test of the keepers found it in 0.2.0.

**Cause.** Both histories have one cluster id, and a member that starts took the higher term for the newer log.

**Fix.** It compares each two logs at the older one's commit index, by the entry's bytes, since terms repeat (`berth/src/etcd/histories.rs`). The history that most members share prevails, or else the newest.
Any other log counts as an empty disk, so its member copies before it votes, and its term deposes nobody. The keepers make up for a wrong choice.

**What failed.** On paper, a token for each founding. A restored snapshot or an override also begins a new history, with the same token.

**Test.** `tests/test_etcd_histories.py`.

**Cost.** Up to four more requests at a member's start. The protocol is unchanged.

**Logs that do not overlap** were at first compared only by their lengths, so a much longer log of an earlier history voted beside running members. Now a member of a running quorum
proves by a linearizable read where its history ends. If all three start together, nothing shows which history is the later. They then all take the longer log, and the keepers do the rest. The same file tests both.

**Left.** A member that keeps running while an operator has the others give its history up is found out only at its next start.
