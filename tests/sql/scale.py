"""How much data the tests of whole workloads use."""

import os

SCALE = float(os.environ.get("BERTH_TEST_SCALE", "0.1"))
WORKER_COUNTS = [1, 4, 12]
