"""A place in S3 is the prefix that was written. Backups that 0.2.1 put under its percent-encoded name are found too."""

import shutil
from urllib.parse import quote

import pytest

from cluster import ask
from lakes import cluster_with_s3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_with_s3(tmp_path_factory.mktemp("prefixes"), workers=2) as cluster:
        yield cluster


def back_up(db, address, number):
    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t WITH (buckets = 2) AS SELECT {number} AS n")
    return ask(db, f"BACKUP TO '{address}'")[0][0]


def back_up_as_of_old(cluster, db, name, number):
    """Where 0.2.1 put a backup to `name`, and as it did, with no claim to that prefix."""
    (claim := cluster.store.path(f"{quote(name)}/as-written")).mkdir(parents=True)
    (claim / "claim").touch()
    backup = back_up(db, cluster.store.url(quote(name)), number)
    shutil.rmtree(claim)
    return backup


def listed(db, address):
    return [name for name, *_ in ask(db, f"SHOW BACKUPS FROM '{address}'")]


def restored(db, address, name=None):
    db.execute("DROP TABLE IF EXISTS t")
    db.execute(f"RESTORE FROM '{address}'" + (f" BACKUP '{name}'" if name else ""))
    return ask(db, "TABLE t")[0][0]


def files(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file() and path.name != "clock")


@pytest.mark.parametrize("name", ["tromsø", "港 🚢", "100%", "%C3%B8", 'a\\{^}`]">[~<#|b', "a+b=c&d;e:f@g,h$i!(j)"])
def test_every_statement_uses_the_prefix_as_it_is_written(cluster, db, tmp_path, name):
    folder, address = cluster.store.path(tmp_path.name), cluster.store.url(f"{tmp_path.name}/{name}")
    names = [back_up(db, address, number) for number in (1, 2)]
    db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP 1")
    assert (listed(db, address), restored(db, address)) == (names[1:], 2)
    db.execute(f"COPY t TO '{address}/export' (FORMAT parquet)")
    assert ask(db, f"SELECT n FROM read_parquet('{address}/export')") == [(2,)]
    assert [path.name for path in folder.iterdir()] == [name]


@pytest.mark.parametrize("prefix", ["/a", "a//b", "a//", "a/./b", "a\tb"])
def test_a_prefix_that_cannot_be_used_as_it_is_written_is_refused(cluster, db, prefix):
    statements = [
        "BACKUP TO '{}'",
        "SHOW BACKUPS FROM '{}'",
        "COPY (SELECT 1) TO '{}' (FORMAT parquet)",
        "SELECT * FROM read_csv('{}')",
    ]
    for statement in statements:
        sql = statement.format(cluster.store.url(prefix))
        assert ask(db, sql) == "22023", statement


def test_backups_under_a_tidied_prefix_are_found_by_the_address_that_wrote_them(cluster, db):
    names, address = (
        [back_up(db, cluster.store.url("tidied/b"), number) for number in (1, 2)],
        cluster.store.url("tidied//b"),
    )
    db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP 1")
    assert (listed(db, address), restored(db, address), ask(db, f"BACKUP TO '{address}'")) == (names[1:], 2, "22023")


def test_backups_under_both_names_are_one_series(cluster, db):
    address, encoded = cluster.store.url("bodø"), quote("bodø")
    names = [back_up_as_of_old(cluster, db, "bodø", number) for number in (1, 2)]
    assert (listed(db, address), restored(db, address)) == (names, 2)
    # It has the same files as the one before, and must not count on those.
    names.append(ask(db, f"BACKUP TO '{address}'")[0][0])
    names += [back_up_as_of_old(cluster, db, "bodø", 4), back_up(db, address, 5)]
    assert (listed(db, address), restored(db, address)) == (names, 5)
    for kept in 4, 3, 1:
        db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP {kept}")
        assert listed(db, address) == names[-kept:]
        assert [restored(db, address, name) for name in names[-kept:]] == [1, 2, 2, 4, 5][-kept:]
    assert files(cluster.store.path(encoded)) == []


def test_backups_that_were_copied_to_the_right_name_count_once_and_stay_whole_under_both(cluster, db):
    address, encoded = cluster.store.url("vardø"), cluster.store.path(quote("vardø"))
    names = [back_up_as_of_old(cluster, db, "vardø", number) for number in (1, 2, 3)]
    shutil.copytree(encoded, cluster.store.path("vardø"))
    db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP 2")
    for _ in range(2):
        assert (listed(db, address), [restored(db, address, name) for name in names[1:]]) == (names[1:], [2, 3])
        shutil.rmtree(encoded, ignore_errors=True)


def test_a_backup_is_not_pruned_for_one_under_the_other_name_that_has_rotted(cluster, db):
    address = cluster.store.url("vadsø")
    first = back_up_as_of_old(cluster, db, "vadsø", 1)
    db.execute(f"BACKUP TO '{address}'")
    [rows] = cluster.store.path("vadsø").rglob("*.parquet")
    rows.write_bytes(bytes(rows.stat().st_size))
    assert (ask(db, f"PRUNE BACKUPS FROM '{address}' KEEP 1"), restored(db, address, first)) == ("XX001", 1)


def test_an_address_that_is_the_encoded_name_of_another_shares_no_backups_with_it(cluster, db):
    addresses = cluster.store.url(quote("florø")), cluster.store.url("florø")
    names = [back_up(db, address, number) for number, address in enumerate(addresses)]
    for number, address in reversed(list(enumerate(addresses))):
        db.execute(f"PRUNE BACKUPS FROM '{address}' KEEP 1")
        assert (listed(db, address), restored(db, address)) == ([names[number]], number)


def test_nor_does_it_add_to_that_ones_old_backups_or_prune_them(cluster, db):
    names, encoded = [back_up_as_of_old(cluster, db, "måløy", number) for number in (1, 2)], quote("måløy")
    for statement in "BACKUP TO '{}'", "PRUNE BACKUPS FROM '{}' KEEP 1":
        assert ask(db, statement.format(cluster.store.url(encoded))) == "22023"
    assert listed(db, cluster.store.url("måløy")) == names


def test_a_backup_whose_folder_was_renamed_is_whole_after_a_prune(db, tmp_path):
    (tmp_path / "backups" / back_up(db, tmp_path, 1)).rename(tmp_path / "backups/før-flytting")
    back_up(db, tmp_path, 2)
    db.execute(f"PRUNE BACKUPS FROM '{tmp_path}' KEEP 2")
    assert restored(db, tmp_path, "før-flytting") == 1
