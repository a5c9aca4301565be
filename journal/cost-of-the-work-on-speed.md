# What the work on speed cost other queries

4cbb1c64 beside fc8dd05a (0.3.0), both ordinary release builds. They ran side by side on one host, three times, and changed cores between pairs. Other benchmarks ran beside them, so one pair's ratio can be a third off.
Each is smaller than its default, to fit. The aim was that no query takes over a fifth more CPU.

| CPU, new over old | All | The worst, by the median of three pairs |
|---|---|---|
| `shapes --scale 0.25`, 82 queries | 0.98 | `daily_visitors` 1.18, `above_own_mean` 1.17, `new_payers` 1.16 |
| `analytics --scale 2 --buckets 52`, 156 queries | 0.88 | **TPC-H 6 1.55, TPC-DS 28 1.31, TPC-H 2 1.30,** `wide` 3 1.19 |
| `versus --scale 0.1`, the mix | 1.04 | **`order_in_full` 1.39** |

The four in bold were run once more, with more rounds. TPC-H 6 and 2 then gave 0.99 and 1.01, and `order_in_full` 1.14.
**TPC-DS 28 is not settled:** it was slower in all three pairs, and then its median of 25 rounds was 0.80 and its least 1.25. `daily_visitors` was also 1.17 to 1.19 in other runs, with the same plan, and we found no cause.

TPC-DS 49 differs from DuckDB's answer at this scale, alike in both builds. Two items share a rank here and not there. We take that for DuckDB's floats against exact numerics, and did not check it against PostgreSQL.

A window that holds a whole frame needs a little more memory: 18 MB in place of 16 in one case, and 12 in place of 8 to 10 in another. We did not find out why.

Not run: `crowding`, `overload`, `skew`, `herding`, `stored` and `tight`.
