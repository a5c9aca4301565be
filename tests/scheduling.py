"""Orders the tests for `pytest --dist loadgroup`, so that many run at once and none starts late and ends last.

A *unit* runs in one process. It is the tests of a file that share a fixture, such as a cluster, or else a single test.
Units start longest first, by `durations.json`, which `scripts/test --record-durations` writes again.
"""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
# Shorter units are not worth a line.
RECORDED_SECONDS_MIN = 15


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help="write tests/durations.json from this run")


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


def shares_a_fixture(item):
    fixtures = (each for named in item._fixtureinfo.name2fixturedefs.values() for each in named)
    return any(fixture.scope == "module" for fixture in fixtures)


# Before xdist reads the marks.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    units = {}
    for item in items:
        unit = item.nodeid
        if shares_a_fixture(item):
            unit = unit.partition("::")[0]
            item.add_marker(pytest.mark.xdist_group(unit))
        item.user_properties.append(("unit", unit))
        units.setdefault(unit, []).append(item)
    seconds = json.loads(DURATIONS.read_text())
    # A unit that is not listed is short or new. Those with many tests are likelier to be long.
    order = sorted(units, key=lambda unit: -seconds.get(unit, min(len(units[unit]), RECORDED_SECONDS_MIN)))
    items[:] = [item for unit in order for item in units[unit]]


class Recorder:
    def __init__(self):
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[dict(report.user_properties)["unit"]] += report.duration

    def pytest_sessionfinish(self):
        long = {unit: round(seconds) for unit, seconds in self.seconds.items() if seconds >= RECORDED_SECONDS_MIN}
        DURATIONS.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")
