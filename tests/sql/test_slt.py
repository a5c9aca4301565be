"""The sqllogictest files in tests/slt, whose README says how to write and record them."""

import subprocess

import pytest

import overrides
from cluster import ROOT

RUNNER = ROOT / "target/release/berth-slt"
FOLDER = ROOT / "tests/slt"


def run(cluster, *arguments):
    return subprocess.run([RUNNER, cluster.url, *arguments], capture_output=True, text=True)


def each_file(pattern):
    return pytest.mark.parametrize("file", sorted(FOLDER.glob(pattern)), ids=lambda file: file.stem)


@each_file("*.slt")
def test_file(cluster, file):
    done = run(cluster, file)
    assert done.returncode == 0, done.stdout + done.stderr


@each_file("distributed/*.slt")
def test_file_under_every_override(cluster, file):
    done = run(cluster, file, *(f"--settings={overrides.statements(settings)}" for settings in overrides.each()))
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize(
    ("record", "complaint"),
    [
        ("query T\nSELECT 1.50\n----\n1.5", "mismatch"),
        ("query T\nSELECT 'a  b'\n----\na b", "mismatch"),
        ("query T\nSELECT 'NULL'\n----\nNULL", "mismatch"),
        ("query T\nSELECT 1 WHERE false\n----", "no rows are expected"),
        ("query error (22003)\nSELECT 1 / 0", "22012"),
    ],
)
def test_the_runner_fails_a_near_miss(cluster, tmp_path, record, complaint):
    (tmp_path / "miss.slt").write_text(record + "\n")
    done = run(cluster, tmp_path / "miss.slt")
    assert done.returncode != 0 and complaint in done.stdout + done.stderr
