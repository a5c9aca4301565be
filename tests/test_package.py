"""What `scripts/package` builds, run away from the checkout."""

import os
import signal
import subprocess

import psycopg
import pytest

from packages import build, contained, unpack_image


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    return build(tmp_path_factory.mktemp("packages"))


def check_demo(*program, **options):
    command = [*program, "demo", "--scale", "0.005"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd="/", **options) as demo:
        try:
            url = next(line.split()[1] for line in demo.stdout if line.startswith("  psql "))
            with psycopg.connect(url) as db:
                assert db.execute("SELECT count(*) FROM shipments").fetchone()[0] > 0
        finally:
            demo.send_signal(signal.SIGTERM)
            demo.stdout.read()
    assert demo.returncode == 0


def test_the_tarball_runs_the_demo(packages, tmp_path):
    subprocess.run(["tar", "-xf", *packages.glob("*.tar.gz"), "--strip-components=1"], cwd=tmp_path, check=True)
    check_demo(tmp_path / "bin/berth", env={"TMPDIR": str(tmp_path)})


@pytest.mark.root
def test_the_image_runs_the_demo_with_only_its_own_files(packages, tmp_path):
    within = contained(unpack_image(packages, tmp_path))
    check_demo(*within, "/usr/local/bin/berth", env={"PATH": os.environ["PATH"]})
    assert "etcd Version" in subprocess.check_output([*within, "/usr/local/bin/etcd", "--version"], text=True)
