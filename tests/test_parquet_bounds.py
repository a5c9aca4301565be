"""A filter finds its rows, whatever the writer of a Parquet file has stated as their least and greatest values."""

import struct
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import test_iceberg
from cluster import ask
from lakes import parquet, text
from test_iceberg import add_file, local
from test_lake_reads import scanned

create = test_iceberg.create

ARROW = "parquet-cpp-arrow version 4.0"
CENTS = pa.array([Decimal("1.00"), Decimal("1.50"), Decimal("9.99")], pa.decimal128(9, 2))
# The values, the least one as the footer has it, a greater one, and a filter that finds only the least.
COLUMNS = {
    "decimal": (CENTS, (100).to_bytes(4), (150).to_bytes(4), "x < 1.25"),
    "unsigned": (pa.array([77, 99, 2**32 - 1], pa.uint32()), struct.pack("<I", 77), struct.pack("<I", 99), "x < 80"),
    "text": (pa.array(["Zeebrugge", "algeciras", "valencia"]), b"Zeebrugge", b"algeciras", "x = 'Zeebrugge'"),
    "integer": (pa.array([77, 99, 111]), struct.pack("<q", 77), struct.pack("<q", 99), "x < 80"),
}


def edit_footer(path, writer, *changes):
    """Each change is of some bytes to as many others."""
    content, own = path.read_bytes(), pq.read_metadata(path)
    rows, footer = content[: -8 - own.serialized_size], content[-8 - own.serialized_size :]
    for old, new in [(own.created_by.encode(), writer.ljust(len(own.created_by)).encode()), *changes]:
        assert old in footer and len(old) == len(new)
        footer = footer.replace(old, new)
    return text(path, rows + footer)


@pytest.mark.parametrize(
    ("column", "writer"),
    [
        ("decimal", "parquet-cpp version 1.5.1"),
        ("decimal", "Polars"),
        ("unsigned", "Polars"),
        ("unsigned", "a new writer"),
        ("text", "a new writer"),
    ],
)
def test_an_order_that_is_easy_to_get_wrong_is_not_relied_on(db, tmp_path, column, writer):
    values, least, greater, condition = COLUMNS[column]
    path = edit_footer(parquet(tmp_path / "a.parquet", {"x": values}), writer, (least, greater))
    assert ask(db, f"SELECT count(*) FROM read_parquet('{path}') WHERE {condition}") == [(1,)]


def test_bounds_in_the_wrong_order_are_no_empty_range(db, tmp_path):
    values, least, _, condition = COLUMNS["integer"]
    path = edit_footer(parquet(tmp_path / "a.parquet", {"x": values}), ARROW, (least, struct.pack("<q", 500)))
    assert ask(db, f"SELECT count(*) FROM read_parquet('{path}') WHERE {condition}") == [(1,)]


def test_the_deprecated_bounds_are_not_relied_on(db, tmp_path):
    """fastparquet has only those, and takes them from the order of pandas' categories."""
    values, least, greater, condition = COLUMNS["integer"]
    # In Thrift, these are the fields 5 and 6 after field 3. As 12 and 13 they are unknown, and so are those after them.
    current = b"\x08" + struct.pack("<q", 111) + b"\x18\x08" + least
    changes = (b"\x28" + current, b"\x98" + current), (least, greater)
    path = edit_footer(parquet(tmp_path / "a.parquet", {"x": values}), "fastparquet-python", *changes)
    assert ask(db, f"SELECT count(*) FROM read_parquet('{path}') WHERE {condition}") == [(1,)]


@pytest.mark.parametrize(
    ("column", "writer"), [*((it, ARROW) for it in COLUMNS), ("text", "Polars"), ("integer", "a new writer")]
)
def test_sound_bounds_still_skip_row_groups(cluster, db, tmp_path, column, writer):
    values, *_, condition = COLUMNS[column]
    path = edit_footer(parquet(tmp_path / "a.parquet", {"x": values}, row_group_size=1), writer)
    assert scanned(cluster, db, f"SELECT count(*) FROM read_parquet('{path}') WHERE {condition}") == ([(1,)], 1)


def test_a_table_of_iceberg_keeps_the_rows_of_an_adopted_file(db, create, tmp_path):
    values, least, greater, condition = COLUMNS["decimal"]
    table = create(pa.table({"x": values[2:]}))
    table.add_files([str(edit_footer(parquet(tmp_path / "a.parquet", {"x": values}), "Polars", (least, greater)))])
    table.update_spec().add_identity("x").commit()
    assert ask(db, f"SELECT count(*) FROM read_iceberg('{local(table.metadata_location)}') WHERE {condition}") == [(1,)]


def test_a_manifests_bounds_in_the_wrong_order_skip_no_file(db, create):
    table = create(pa.table({"x": [0]}))
    table.update_spec().add_identity("x").commit()
    least, greatest = ([{"key": 1, "value": struct.pack("<q", it)}] for it in (5, -5))
    rows = test_iceberg.with_ids({"x": [-5, 5]}, 1)
    add_file(table, ".parquet", 1, lambda _: rows, kind=0, lower_bounds=least, upper_bounds=greatest)
    assert ask(db, f"SELECT x FROM read_iceberg('{local(table.metadata_location)}') WHERE x < 0") == [(-5,)]
