"""CI cannot stay green by skipping a test."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from no_skips import ALLOWED


@pytest.mark.parametrize(
    ("source", "passes_in_ci"),
    [
        ("def test(): pytest.skip('no disk')", False),
        ("@pytest.mark.skipif(True, reason='no disk')\ndef test(): pass", False),
        ("pytest.importorskip('no_such_driver')", False),
        (f"def test(): pytest.skip({min(ALLOWED)!r})", True),
        ("@pytest.mark.xfail(strict=True)\ndef test(): assert False", True),
    ],
    ids=["call", "mark", "module", "listed", "expected failure"],
)
def test_a_skip_fails_only_in_ci(tmp_path, source, passes_in_ci):
    (tmp_path / "test_skipping.py").write_text(f"import pytest\n{source}\n")
    (tmp_path / "test_passing.py").write_text("def test(): pass\n")

    def passes(ci):
        environment = {"PATH": os.environ["PATH"], "CI": ci, "PYTHONPATH": str(Path(__file__).parent)}
        argv = [sys.executable, "-m", "pytest", "-p", "no_skips"]
        return subprocess.run(argv, cwd=tmp_path, env=environment).returncode == 0

    assert (passes(ci=""), passes(ci="true")) == (True, passes_in_ci)
