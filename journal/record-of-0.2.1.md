# The record of clients before 0.2.1

Someone who wrote none of the code recorded what clients sent and got back, and checked it against 123 promises of the requirements and the manual of 0.2.0.
Numbered batches went in by 20 routes and were read by 17, over PostgreSQL's protocol, HTTP and Flight SQL. Nodes were killed, paused and cut off, and got empty, old, full and failing disks.

| Code | Requests | Faults of nodes, and of clients | Result |
|---|---|---|---|
| 491500ee | 51,331 | 187, 397 | Only the cases that were aimed at its first three finds failed |
| 491500ee | 36,251 | 227, 438 | Likewise, for six finds |
| 44c8fa3a | 52,200 | 177, 489 | No breach |

No confirmed commit was lost, and no answer was wrong or stale. The main claims of 45 promises were checked, 70 more in part, and 8 not at all. The record allows `40001` and `53000` for any request, so it would miss a false one.

**One promise does not hold,** though the last run passed. A case that gave a full etcd 90 s to make room failed, and its author loosened it. Someone else put the limit back, and it failed again. It is among the [known issues](../docs/known-issues.md#outages).

Random faults found none of the bugs. Those came from reading the guards, and from [folders that hang](bugs/hung_folder_holds_exports_and_backups.md). The commits after 44c8fa3a change repeats of loads, rights and one rule of the planner.
