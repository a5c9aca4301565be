"""What `berth load` makes of the fractions and times in its files, and of the folders around them."""

import os
import subprocess
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

from cluster import BERTH, ask, berth
from known_bugs import expect, known_bug
from lakes import parquet, text


def test_a_created_column_of_fractions_is_exported_as_numbers(cluster, db, tmp_path):
    berth("load", "--url", cluster.url, "--table", "depths", "--create", text(tmp_path / "a.csv", "m\n8.25\n11.75\n"))
    db.execute(f"COPY depths TO '{tmp_path}/out.parquet' (FORMAT parquet)")
    assert sorted(pq.read_table(tmp_path / "out.parquet")["m"].to_pylist()) == [8.25, 11.75]


@known_bug("--create makes a float of money")
def test_a_created_column_of_money_adds_up(cluster, db, tmp_path):
    berth("load", "--url", cluster.url, "--table", "fees", "--create", text(tmp_path / "a.csv", "fee\n1.10\n2.20\n"))
    expect(Decimal(ask(db, "SELECT sum(fee)::text FROM fees")[0][0]) == Decimal("3.3"))


def test_a_float_takes_the_fraction_of_a_duration(cluster, db, tmp_path):
    parquet(tmp_path / "a.parquet", {"took": pa.array([300, 2250], pa.duration("ms"))})
    db.execute("CREATE TABLE laps (took DOUBLE PRECISION) WITH (buckets = 1)")
    berth("load", "--url", cluster.url, "--table", "laps", "--duration-unit", "seconds", tmp_path)
    assert ask(db, "SELECT took FROM laps ORDER BY 1") == [(0.3,), (2.25,)]


def test_a_private_metadata_folder_matters_only_to_files_that_iceberg_may_have_named(cluster, db, tmp_path):
    db.execute("CREATE TABLE drops (id INT) WITH (buckets = 1)")
    (tmp_path / "metadata").mkdir(mode=0)
    without_roots_rights = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []

    def load(name):
        command = [BERTH, "load", "--url", cluster.url, "--table", "drops", text(tmp_path / "data" / name, "id\n1\n")]
        return subprocess.run(without_roots_rights + command, capture_output=True, text=True, check=False).stderr

    assert load("today.csv") == ""
    assert "a log may say" in load("00000-0-5f0c1d2e-7a41-4c3b-9d55-0e6b8a1f2c34.csv")
    assert ask(db, "TABLE drops") == [(1,)]


@known_bug("a TIME loses a PM that touches its offset, as in PostgreSQL")
def test_a_time_of_day_keeps_its_pm_before_an_offset(cluster, db, tmp_path):
    db.execute("CREATE TABLE tides (at TIME) WITH (buckets = 1)")
    berth(
        "load",
        "--url",
        cluster.url,
        "--table",
        "tides",
        text(tmp_path / "a.csv", "at\n04:15:00 PM-05:00\n"),
        check=False,
    )
    expect(ask(db, "SELECT at::text FROM tides") in ([], [("16:15:00",)]))
