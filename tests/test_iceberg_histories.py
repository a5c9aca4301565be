"""Tables of Iceberg with a past: adopted files, dropped fields, failed commits, and an earlier table in their folder."""

import datetime
import itertools
import json
import shutil
from decimal import Decimal

import pyarrow as pa
import pytest
from pyiceberg.schema import Schema
from pyiceberg.transforms import DayTransform, IdentityTransform
from pyiceberg.types import LongType, NestedField, StringType

import test_iceberg
from cluster import ask
from lakes import failure, iceberg_catalog
from test_iceberg import VALUES, add_file, avro, local, read, with_ids

create = test_iceberg.create


def edit_fields(table, edit):
    path = local(table.metadata_location)
    metadata = json.loads(path.read_text())
    edit(metadata["schemas"][-1]["fields"])
    path.write_text(json.dumps(metadata))


def test_a_manifest_is_read_wherever_its_header_ends(db, tmp_path):
    numbers = itertools.count()

    def header_bytes(letters):
        table = catalog.create_table(f"n.t{next(numbers)}", Schema(NestedField(1, "n", LongType(), doc="x" * letters)))
        table.append(pa.table({"n": [1]}))
        assert read(db, table) == [(1,)]
        manifest = local(table.current_snapshot().manifests(table.io)[0].manifest_path).read_bytes()
        return manifest.index(manifest[-16:]) + 16

    with iceberg_catalog(tmp_path) as catalog:
        shortest = header_bytes(1)
        # Its last 16 bytes are a marker, which the end of a buffer may cut anywhere.
        assert {header_bytes(length - shortest) for length in range(8186, 8214)} >= set(range(8188, 8212))
        for boundary in 8 << 10, 16 << 10, 128 << 10:
            assert boundary < header_bytes(boundary + 8 - shortest) < boundary + 16


@pytest.mark.parametrize("is_dropped", [False, True])
def test_deletes_by_value_find_an_adopted_file_by_its_partition(db, create, is_dropped):
    table = create(pa.table({"n": [0], "region": ["north"]}), "region")
    if is_dropped:
        table.update_spec().remove_field("region").commit()
        table.update_schema().add_column("later", StringType()).commit()
        edit_fields(table, lambda fields: (fields.pop(1), fields[1].update(name="region")))
    add_file(table, "north", 1, lambda _: with_ids({"n": [1, 2]}, 1), kind=0)
    deletes = with_ids({"n": [1], "region": ["north"]}, 1, 2)
    add_file(table, "north", 2, lambda _: deletes, kind=VALUES, equality_ids=[1, 2])
    assert read(db, table) == [(n, None if is_dropped else "north") for n in (0, 2)]


def test_an_upsert_replaces_a_row_of_a_file_without_ids_or_its_partitions_column(db, create):
    table = create(pa.table({"n": [0], "region": ["north"], "state": ["other"]}), "region")
    mapping = {"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()}
    table.transaction().set_properties(mapping).commit_transaction()
    table.append(pa.table({"n": [1], "region": ["north"], "state": ["new"]}))
    add_file(table, "north", 1, lambda _: {"n": [1, 2], "state": ["old", "old"]}, kind=0)
    deletes = with_ids({"n": [1], "region": ["north"]}, 1, 2)
    add_file(table, "north", 2, lambda _: deletes, kind=VALUES, equality_ids=[1, 2])
    assert read(db, table) == [(0, "north", "other"), (1, "north", "new"), (2, "north", "old")]


@pytest.mark.parametrize("name", ["partitions", "value_counts"])
def test_a_partition_may_have_the_name_of_a_field_of_manifests(db, create, name):
    table = create(pa.table({"n": [1, 1], name: [3, 6]}), name)
    add_file(table, f"{name}=3", 2, lambda _: with_ids({"n": [1]}, 1), kind=VALUES, equality_ids=[1])
    assert read(db, table) == [(1, 6)]


@pytest.mark.parametrize("name", ["partitions", "value_counts"])
def test_a_delete_stays_in_its_partition_though_only_such_a_name_tells_it_apart(db, create, name):
    table = create((rows := pa.table({"n": [1, 1], "topic": ["a", "a"], name: [3, 6]})).slice(0, 0), "topic")
    table.update_spec().add_identity(name).commit()
    table.append(rows)
    add_file(table, f"{name}=3", 3, lambda _: with_ids({"n": [1]}, 1), kind=VALUES, equality_ids=[1])
    assert read(db, table) == [(1, "a", 6)]


def test_a_timestamp_that_a_file_marks_as_utc_does_not_move(db, create):
    noon = datetime.datetime(2026, 1, 2, 12)
    table = create(pa.table({"at": [noon]}))
    add_file(table, ".parquet", 1, lambda _: with_ids({"at": [noon.replace(tzinfo=datetime.UTC)]}, 1), kind=0)
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    query = (
        f"SELECT at FROM read_iceberg('{local(table.location())}', guess_version => true) WHERE at < '2026-01-02 15:00'"
    )
    assert read(db, table) == ask(db, query) == [(noon,), (noon,)]


@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo", "America/Denver"])
def test_such_a_timestamp_agrees_with_its_bounds_and_its_partition(db, create, zone):
    noon = datetime.datetime(2026, 1, 2, 12)
    table = create((rows := pa.table({"at": [noon]})).slice(0, 0))
    table.update_spec().add_field("at", DayTransform()).commit()
    table.append(rows)
    [entry] = avro(table.current_snapshot().manifests(table.io)[0].manifest_path)[1]
    bounds = {name: entry["data_file"][name] for name in ("lower_bounds", "upper_bounds")}
    add_file(table, "=", 2, lambda _: with_ids({"at": [noon.replace(tzinfo=datetime.UTC)]}, 1), kind=0, **bounds)
    db.execute(f"SET TIME ZONE '{zone}'")
    query = f"SELECT at FROM read_iceberg('{local(table.metadata_location)}') WHERE at"
    assert ask(db, f"{query} > '2026-01-02 09:00' AND at < '2026-01-02 15:00'") == [(noon,), (noon,)]
    assert ask(db, f"{query} <= '2026-01-02 09:00'") == ask(db, f"{query} >= '2026-01-02 15:00'") == []


def test_a_delete_by_nanoseconds_spares_the_rest_of_its_microsecond(db, create):
    table = create(pa.table({"n": [0], "at": [datetime.datetime(2026, 1, 2)]}))
    times = lambda *counts: pa.array(counts, pa.timestamp("ns"))
    add_file(table, ".parquet", 1, lambda _: with_ids({"n": [1, 2], "at": times(1001, 1002)}, 1, 2), kind=0)
    add_file(table, ".parquet", 2, lambda _: with_ids({"at": times(1001)}, 2), kind=VALUES, equality_ids=[2])
    edit_fields(table, lambda fields: fields[1].update(type="timestamp_ns"))
    assert read(db, table, "n") == [(0,), (2,)]


def test_nested_defaults_have_the_shape_of_values(db, create):
    table = create(pa.table({"n": [1]}))
    added = [
        ({"type": "map", "key": "string", "value": "int"}, {"keys": ["k"], "values": [1]}),
        ({"type": "struct", "fields": [{"id": 9, "name": "x", "type": "int", "initial-default": 2}]}, {}),
        ({"type": "list", "element": "int"}, [3]),
    ]
    added = [{"id": id, "name": f"c{id}", "type": it[0], "initial-default": it[1]} for id, it in enumerate(added, 2)]
    edit_fields(table, lambda fields: fields.extend(added))
    assert read(db, table) == [(1, {"k": 1}, {"x": 2}, [3])]


def test_a_hint_against_the_highest_metadata_file_is_a_doubt(db, create):
    table = create(pa.table({"n": [1]}))
    first = local(table.metadata_location)
    table.append(pa.table({"n": [2]}))
    second, hint = local(table.metadata_location), first.with_name("version-hint.text")
    for file, expected in (first, "58030"), (second, [(1,), (2,)]):
        for words in file.name, file.name.removesuffix(".metadata.json"), f"{int(file.name[:5])}\n":
            hint.write_text(words)
            assert read(db, table) == expected
    # Such a name is given by the commit itself.
    shutil.copy(first, first.with_name("v9.metadata.json"))
    assert read(db, table) == [(1,)]


def test_a_failed_commit_that_leaves_no_sign_is_not_read(db, create):
    table = create(pa.table({"n": [1]}))
    committed = table.metadata_location
    table.append(pa.table({"n": [2]}))
    table.catalog.drop_table("n.t")
    table = table.catalog.register_table("n.t", committed)
    folder = local(table.location())
    db.execute("CREATE TEMP TABLE t (n INT)")
    for sql in (
        f"SELECT * FROM read_iceberg('{folder}')",
        f"COPY t FROM '{folder}' (FORMAT iceberg, GUESS_VERSION false)",
    ):
        refusal = failure(db, sql)
        assert refusal.startswith("58030 only its catalog knows") and "GUESS_VERSION" in refusal
    assert ask(db, f"SELECT * FROM read_iceberg('{local(committed)}')") == [(1,)]


def test_a_folder_that_tells_its_current_version_needs_no_guess(db, create):
    table = create(pa.table({"n": [1]}))
    current, query = local(table.metadata_location), f"SELECT * FROM read_iceberg('{local(table.location())}')"
    (hint := current.with_name("version-hint.text")).write_text(current.name)
    assert ask(db, query) == [(1,)]
    hint.unlink()
    first, second = sorted(current.parent.glob("*.metadata.json"))
    second.rename(second.with_name("v2.metadata.json"))
    # A catalog that takes over such a table counts from 0 again.
    assert ask(db, query) == "58030"
    first.rename(first.with_name("v1.metadata.json"))
    assert ask(db, query) == [(1,)]


def test_a_dropped_table_is_not_read_for_its_successor(db, tmp_path):
    pruned = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    old, new = pa.table({"word": ["old"]}), pa.table({"word": ["new"]})
    with iceberg_catalog(tmp_path) as catalog:
        table = catalog.create_table("n.t", old.schema, properties=pruned)
        [table.append(old) for _ in range(3)]
        catalog.drop_table("n.t")
        table = catalog.create_table("n.t", new.schema)
        table.append(new)
        assert read(db, table) == "58030"
        [table.append(new) for _ in range(3)]
        assert read(db, table) == [("new",)] * 4


@pytest.mark.parametrize(
    "value",
    ["no", 7, True, Decimal("1.50"), datetime.date(2026, 1, 2), datetime.datetime(2026, 1, 2, 3), b"\1"],
    ids=repr,
)
def test_a_structs_field_that_a_file_lacks_has_its_partitions_value(db, create, value):
    table = create(pa.table({"n": [1], "to": [{"port": "Bergen", "zone": {"code": value}}]}).slice(0, 0))
    table.update_spec().add_field("to.zone.code", IdentityTransform(), "code").commit()
    table.append(pa.table({"n": [1], "to": [{"port": "Bergen", "zone": {"code": value}}]}))
    mapping = {"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()}
    table.transaction().set_properties(mapping).commit_transaction()
    add_file(table, "code=", 1, lambda _: {"n": [2], "to": [{"port": "Oslo"}]}, kind=0)
    add_file(table, "code=", 1, lambda _: {"n": [3]}, kind=0)
    rows = read(db, table, 'n, "to"')
    zone = rows[0][1]["zone"]
    assert zone["code"] is not None
    assert rows == [(n, {"port": port, "zone": zone}) for n, port in enumerate(["Bergen", "Oslo", None], 1)]
