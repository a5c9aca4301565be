"""A backup goes to the store that its command names, whatever the nodes' own variables say."""

import os

import pytest

from cluster import Cluster, berth, fill
from s3 import S3


@pytest.fixture(scope="module")
def theirs(tmp_path_factory):
    with S3(tmp_path_factory.mktemp("theirs")) as store:
        yield store


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, theirs):
    """Its nodes have a store of their own, by the variable that takes precedence."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in by_s3_endpoint(theirs).items():
            patch.setenv(name, value)
        with Cluster(tmp_path_factory.mktemp("cluster"), workers=1) as cluster:
            patch.undo()
            fill(cluster)
            yield cluster


def by_s3_endpoint(store):
    return {name.replace("_URL", "_URL_S3"): value for name, value in store.environment.items()}


def back_up(cluster, prefix, variables):
    env = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | variables
    return berth("backup", "--url", cluster.url, "--to", f"s3://berth/{prefix}", env=env, check=False)


@pytest.mark.parametrize("variables", [lambda store: store.environment, by_s3_endpoint], ids=["plain", "s3"])
def test_the_store_of_the_command_is_used(cluster, theirs, tmp_path, variables):
    with S3(tmp_path) as ours:
        done = back_up(cluster, tmp_path.name, variables(ours))
        assert done.returncode == 0, done.stderr
        assert list(ours.path(tmp_path.name).rglob("finished")) and not theirs.path(tmp_path.name).exists()


def test_a_command_that_names_none_uses_that_of_the_nodes(cluster, theirs):
    assert back_up(cluster, "own", {}).returncode == 0
    assert list(theirs.path("own").rglob("finished"))


def test_a_profile_is_not_passed_over(cluster, theirs):
    assert "AWS_PROFILE is not read" in back_up(cluster, "profile", {"AWS_PROFILE": "archive"}).stderr
    assert not theirs.path("profile").exists()


@pytest.mark.parametrize("name, value", [("AWS_ALLOW_HTTP", "false"), ("AWS_SERVER_SIDE_ENCRYPTION", "unheard-of")])
def test_backups_and_loads_obey_the_same_variables(cluster, theirs, tmp_path, name, value):
    variables = theirs.environment | {name: value}
    assert back_up(cluster, tmp_path.name, variables).returncode == 1
    assert not theirs.path(tmp_path.name).exists()
    theirs.path("one.csv").write_text("n\n1\n")
    load = ["load", "--url", cluster.url, "--table", "numbers", theirs.url("one.csv")]
    assert berth(*load, env=variables, check=False).returncode == 1
    berth(*load, env=theirs.environment)
