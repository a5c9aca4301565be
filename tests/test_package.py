"""What `scripts/package` builds, run away from the checkout."""

import os
import shlex
import signal
import subprocess

import psycopg
import pytest

from cluster import BERTH, ROOT


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    environment = os.environ | {"BERTH_PACKAGE_DIR": str(folder)}
    subprocess.run([ROOT / "scripts/package", BERTH], env=environment, check=True)
    return folder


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
    subprocess.run(["tar", "-xf", *packages.glob("*.oci.tar"), "--one-top-level=image"], cwd=tmp_path, check=True)
    (tag,) = subprocess.check_output(["umoci", "ls", "--layout", "image"], cwd=tmp_path, text=True).split()
    subprocess.run(["umoci", "raw", "unpack", "--image", f"image:{tag}", "root"], cwd=tmp_path, check=True)
    # What a container's runtime does.
    enter = """cd "$0" && mkdir -p proc dev && mount -t proc proc proc && mount --rbind /dev dev &&
               exec chroot --userspec=10001:10001 . "$@" """
    # A copy of another test's mount would keep that disk from coming back after its power cut.
    let_go = f"findmnt -rno TARGET | grep -F {shlex.quote(f'{tmp_path.parents[1]}/')} | xargs -r umount --lazy; "
    contained = ["unshare", "--mount", "--propagation=private", "sh", "-c", let_go + enter, tmp_path / "root"]
    check_demo(*contained, "/usr/local/bin/berth", env={"PATH": os.environ["PATH"]})
    assert "etcd Version" in subprocess.check_output([*contained, "/usr/local/bin/etcd", "--version"], text=True)
