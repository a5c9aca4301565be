# Percentiles by bins

## The problem

Above 20,000 different values, a percentile had two plans. Groups of over 250,000 rows went by [ranges](ranges.md): the facts were read three times, and every row was shuffled.
Smaller groups, or 48 and more, were [counted by value](stored-form.md), so every different value was sorted twice and sent once. Neither could have a summary.
Percentiles were 8% of a Monday page, and a median of four years' amounts took 1,541 ms where a histogram and one bin, by hand, took 121.

`OFFSET` already went by bins, but percentiles never got them: only a bare scan did, and only a key whose range was known, which a cast to a float hid.

## The options

| Option | |
|---|---|
| 1,024 bins of equal width, from the statistics, as `OFFSET` had | Prices and durations are uneven, and one outlier puts all other rows in one bin. The width also changes with the greatest value, and a summary with it. Removed |
| A histogram that coarsens itself once it has too many bins | It needs no statistics. But a few thousand stray values take all its bins, as with places on a map, so it needs the same fallback. Not built |
| **The leading bits of a float:** 64 bins in each doubling, from the least value | An outlier takes one bin. Only the least value and a power of two come from statistics, so a summary outlasts a feed |
| The histogram as rows, by `GROUP BY bin` | No new function. But 700 rows for each group and slab are too many for a summary |
| **The histogram as one state,** of the aggregate that counts by value | Two bytes a bin, and it could already be corrected for deleted rows |
| The second pass counts by value, and has a summary too | One crowded bin would have to fit in memory, where ranges had worked. Not built |
| **The second pass numbers its rows** | Groups that were large still go through ranges, so a crowded bin costs what all rows did. The others take one window |

The histogram is made by the aggregate that gives the other measures, so the facts are read twice. The second pass first tests the bin alone, as near to the scan as its column allows, so
that joins and the test of the groups get a hundredth of the rows.

## What it gains

CPU in ms on `monday`, on a busy machine. The first run reads the files, and the third has the histogram as a summary.

| Query | Before, first | After, first | Before, third | After, third |
|---|---|---|---|---|
| The median of a year's amounts | 2,842 | 1,697 | 1,322 | 577 |
| Two percentiles of a float, by month | 4,190 | 2,350 | 2,412 | 807 |
| A percentile by a joined column | 2,574 | 594 | 1,787 | 152 |

## A bug on the way

Counts by value promise only that their pairs are sorted, and may repeat a value. I took them for distinct, so a bin could appear twice, and an offset gave other rows.
It took a summary of two partials with one bin each to show it. The random test against the plain plan did, once its values lay far from zero.
