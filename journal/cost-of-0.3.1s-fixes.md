# What the first fixes after 0.3.0 cost

The fixes add a check of the tree after each stage of planning, guards on etcd's writes, turns between coordinators, and a digest of every labelled `COPY`.
fc8dd05a and a9f5cbf7 were run alternately, three times each, on 32 cores that ran nothing else.

```sh
bench/run monday quick --seed 1027 --rows 3e6 --singly --pages 60 --check 3
bench/run commits --tables 0 --writers 1,16,128 --seconds 4
```

| | 0.3.0 | After |
|---|---|---|
| A page's CPU, ms | 78, 116, cut off | cut off, 108, 106 |
| Updates a second, 1 writer | 89, 86, 109 | 88, 96, 97 |
| 16 writers | 623, 645, 666 | 598, 673, 653 |
| 128 writers | 2,534, 2,455, 2,638 | 2,250, 2,675, 2,438 |
| Their p95, ms | 67, 69, 66 | 80, 69, 77 |

One run of pages of each build passed the 70 s that it was given. The other four had no wrong answer, and are too far apart to show a cost or rule one out.
The p95 of 128 writers is about a sixth higher, and the rates are within the noise. The cause was not traced. Turns are the first suspect, and were made rarer afterwards.
Commits to one table, labelled loads, and reads of files whose bounds are no longer believed were not measured.
