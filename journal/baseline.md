# The baseline

The baseline is `f31c823918992fdf834a9ca4f5ac048aeb725303`, the first commit that ran the benchmark from start to
finish with every answer right. It is a whole system, with placement, the cache and commits, and no straw man.

Scale 1, seed 4127, 150 waiting clients and a commit every second, on a quiet host of 32 cores. Three runs of 30 s each,
after 10 s of warm-up for `small` and 20 s for `host`, which also had 2,200 idle connections. No query failed.

| Set-up | Queries a second | p95 `account` | p95 `network` | p95 `adhoc` | CPU ms a query: workers | coordinators | Workers' PSS |
|---|---|---|---|---|---|---|---|
| small | 707 | 209 ms | 429 ms | 6.7 s | 43.0 | 1.5 | 10.7 GB |
| small | 789 | 178 ms | 393 ms | 4.6 s | 38.5 | 1.3 | 11.7 GB |
| small | 786 | 190 ms | 390 ms | 4.1 s | 38.5 | 1.3 | 11.0 GB |
| host | 202 | 766 ms | 2,018 ms | 6.7 s | 139.5 | 9.9 | 28.5 GB |
| host | 242 | 670 ms | 1,594 ms | 5.2 s | 116.1 | 8.5 | 28.8 GB |
| host | 262 | 660 ms | 1,496 ms | 4.4 s | 105.9 | 7.6 | 28.6 GB |

The first round was the slowest for everything in it, DuckDB included (317 queries a second, against 418 later), so we
put that down to the machine.

## What misled us

We developed on a host that other work kept at a load of 100 to 650. There the baseline gave 523 queries a second on
`small`, and later builds gave 15 to 47 on 600 workers, with errors. On a quiet host the baseline already met the target.
The busy host was still useful: it showed that retries feed on starved workers ([priorities](priorities.md)).

[One host](one-host.md) compares a later commit with these figures.
