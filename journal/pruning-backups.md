# Pruning backups without a lock

## The problem

Nothing deleted old backups, and each read all its bytes back, so backups of a large cluster could not be frequent. Backups share files that are named by their hashes.
A backup under way may count on a file that no finished backup has, and a prune may be about to delete just that one.

## Pruning

Only the last was built.

| Option | Why not, or why |
|---|---|
| A lock in the catalog | Several clusters may share a location, and a restored cluster has another catalog |
| A lock file that expires | A prune that was only paused would wake up, and delete what a later backup has |
| Delete only files older than some days | A backup may take up a file of any age |
| **The prune notes the names, then looks for new backups. A backup announces itself, then reads the notes** | One of the two always sees the other. The backup writes a doomed file again under another name |

The same handshake gives up an interrupted backup. A minute's silence only decides when that is tried: a backup that wakes up fails, and is never reported whole without its files.
A killed prune leaves up to sixteen small notes for good, since nobody can know that it is dead.

A prune first checks that the backups that stay have all their files. Otherwise "keep one" could remove the only one that can be restored.

## Not reading again

Trusting every file that is there would have given up the repair of damaged ones. So each bucket's folder has a note of the size, time and tag that each file had when it was written or verified.
Rot changes none of those, so trust ends after 15 to 30 days, spread by the file's hash: a daily backup then reads about a twentieth of the bytes. An unchanged bucket costs four small requests, where it cost two and all its files.
None of this was timed.
