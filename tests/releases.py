"""The binaries of earlier releases, which `scripts/build-releases` makes."""

import os
from pathlib import Path

KEPT = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "berth/releases"

#: Too old to run beside this build.
FCC8F3C = KEPT / "fcc8f3c/berth"
V0_1 = KEPT / "5c98419e/berth"
V0_2 = KEPT / "c10d57bf/berth"
