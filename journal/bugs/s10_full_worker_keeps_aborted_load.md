# A worker that was full and behind stayed so

**How it showed.** A load filled one worker, which then missed commits. After the rollback it kept the load, and had no room to catch up.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** A replica that lacks its head collects nothing: what looks like garbage may be the only copy of a commit.

**Fix.** A nearly full worker asks its peers for their proofs of the heads that it lacks (`Store::collect_lagging`). It then drops private links, links where the proof
has another at that height, and the segments that neither its other links nor any proof lists: all only of commits that can no longer win.

**Why nothing needed goes.** Head and fences are of one version, so a commit that is over is either in that head or has lost, and a peer holds that head. A worker
acknowledges only what a link of its own lists, and links that may have won stay, with their segments. So no copy goes that a quorum counted on, or that a pinned
reader reads. A private head is read only while its commit is open. If a pack is set aside, such a link may be unreadable: then two peers must prove the head, and no file goes.

**Test.** `faults/test_room_on_disks.py`, with and without private heads, and `crates/storage/tests/unreadable.rs` for what must stay.

**Cost.** One more call to each peer in each round of repair, while a worker is both full and behind. It also forgets what recent commits wrote, and so
abstains from checking keys against them.
