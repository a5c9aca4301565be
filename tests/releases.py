"""The releases that may run beside this build, which `scripts/build-releases` makes. `tests/compat` has older ones."""

import os
from pathlib import Path

import pytest

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "berth"
V0_2_1 = CACHE / "releases/069de347/berth"
V0_3_0 = CACHE / "releases/fc8dd05a/berth"

each_release = pytest.mark.parametrize("release", [V0_2_1, V0_3_0], ids=["0.2.1", "0.3.0"])
