"""The tutorial, run as it is written."""

import os
import re
import subprocess

from cluster import BERTH, ROOT, berth


def test_every_command_of_the_tutorial_works(tmp_path):
    blocks = re.findall(r"^```(sh|sql)\n(.*?)^```", (ROOT / "docs/tutorial.md").read_text(), re.M | re.S)
    in_psql = "psql \"$BERTH_URL\" --set ON_ERROR_STOP=1 <<'SQL'\n{}SQL\n"
    script = "".join(text if language == "sh" else in_psql.format(text) for language, text in blocks)
    environment = os.environ | {"PATH": f"{BERTH.parent}:{os.environ['PATH']}"}
    try:
        done = subprocess.run(
            ["bash", "-euo", "pipefail", "-c", script], cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True
        )
    finally:
        berth("down", "--dir", tmp_path / "harbour", check=False)
    print(done.stdout)
    assert done.returncode == 0
    assert "Loaded 300,000 rows" in done.stdout and "Stopped 9 nodes" in done.stdout
    assert "1 has 100, 2 has 75, 3 has 10" in done.stdout
