"""A label makes a repeat only of the same load: the same rows, for the same tables."""

import subprocess

import pytest

from cluster import BERTH, ask
from test_ddl_layout import connect, db  # noqa: F401

# ruff: noqa: F811


def load_file(cluster, db, file, label, text):
    file.write_text(text)
    [(schema,)] = ask(db, "SELECT current_schema")
    command = [BERTH, "load", "--url", cluster.url, "--table", f"{schema}.t", "--label", label, file]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_first_load_of_no_rows_is_not_called_a_repeat(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    first, again = [load_file(cluster, db, tmp_path / "day.csv", tmp_path.name, "n\n").stdout for _ in range(2)]
    assert first.startswith("Loaded 0 rows") and again.startswith("Nothing new was loaded")


@pytest.mark.parametrize("label", ["", " "])
def test_an_empty_label_is_refused(cluster, db, tmp_path, label):
    db.execute("CREATE TABLE t (n INT)")
    assert "cannot be empty" in load_file(cluster, db, tmp_path / "day.csv", label, "n\n1\n").stderr
    assert ask(db, f"COPY t FROM '{tmp_path}/day.csv' (FORMAT csv, HEADER, LABEL '{label}')") == "22023"
    assert ask(db, "TABLE t") == []
