# A RANGE frame that ends at `n PRECEDING` was cut off with its batch

**How it showed.** In a partition of 30,000 rows, some rows without a day counted 24,576 rows in their frame, and the others 30,000.
A reader who wrote none of the code found it at fcc8f3c.

**Cause.** DataFusion takes such a frame to end before its row, and does not wait for later ones. For a key of NULL, NaN or infinity, or a float too
large to change by the offset, it ends with the row's last peer.

**Fix.** For such frames, the last set of peers is kept from DataFusion until it has ended.

**Test.** `tests/slt/distributed/order_and_limits.slt`.

**Cost.** Such a window now finds its peers, and one set of them must fit in memory, as for other RANGE frames.
