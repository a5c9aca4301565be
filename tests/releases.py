"""The binary of the last release, which `scripts/build-releases` makes. Older ones are known by `tests/compat`."""

import os
from pathlib import Path

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "berth"
LAST = CACHE / "releases/069de347/berth"
