"""A check of Berth's promises from outside, written from its documents alone. It needs an empty cluster.

python3 tests/audit host RECORD DIR       load and faults, on `berth up --dir DIR --workers 6 --coordinators 3`,
                                          or with one coordinator for the embedded catalog
python3 tests/audit record RECORD URL...  load alone, until SIGTERM: for real machines, where you make the faults
python3 tests/audit check RECORD          the verdict
python3 tests/audit doctor RECORD         falsifies the record in several ways, and expects the check to object
"""

import argparse
import resource
import signal
import sys
import time

import aimed
import disks
import hostile
import lasting
import schedule
import verdict
from clients import Clients, Record
from doctoring import DOCTORED, DOCTORED_JARS, DOCTORED_RACES
from host import Host
from keeping import Keepers
from ledgers import Ledgers
from trials import Trials

SCHEDULES = [schedule.run, schedule.storm, aimed.together, aimed.damaged_member, aimed.catalog]
SCHEDULES += [hostile.hostile, hostile.hostile_writer, hostile.hostile_alone]
SCHEDULES += [lasting.blind_leader, lasting.paused_commits, lasting.uneven_zones, lasting.full_disks, lasting.vouched]
SCHEDULES = {each.__name__: each for each in [*SCHEDULES, disks.snapshots, disks.failing, disks.unreadable]}


def host(options):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    record = Record(options.record)
    cluster = Host(options.where[0], record, options.seed, cuts_links=not options.no_cuts)
    folder = cluster.folder.resolve()
    extras = [Keepers(record, cluster.urls, folder / "backups")] if options.keyed else []
    if options.races:
        extras += [Ledgers(record, cluster.urls), Trials(record, cluster.urls, folder / "trials")]
    clients = Clients(cluster.urls, record, options.seed, extras)
    clients.create()
    if options.upgrade_to:
        clients.fill(1000)
        cluster.upgrade(options.upgrade_to)
    clients.start(options.writers, options.readers, not options.no_slow_readers)
    time.sleep(5)
    try:
        if options.roll_to:
            lasting.rolling_upgrade(cluster, options.roll_to)
        else:
            SCHEDULES[options.schedule](cluster, clients, options.rounds)
    except TimeoutError as error:
        record.begin("mishap", what=str(error))
    time.sleep(5)
    clients.finish()
    return check(options)


def record(options):
    clients = Clients(options.where, Record(options.record), options.seed)
    signal.signal(signal.SIGTERM, lambda *_: clients.stop.set())
    clients.create()
    clients.start(options.writers, options.readers)
    while not clients.stop.is_set():
        time.sleep(0.2)
    clients.finish()
    return True


def check(options):
    events, kept = verdict.load(options.record), True
    print(*verdict.figures(events), sep="\n")
    for promise in verdict.PROMISES:
        breaches = list(promise(events))
        print(f"{promise.__name__}: {len(breaches)} breaches", *breaches[:8], sep="\n  ")
        kept &= not breaches
    return kept


def doctor(options):
    caught, kinds = [], verdict.load(options.record)
    for falsify, promise in DOCTORED + DOCTORED_JARS * ("turn" in kinds) + DOCTORED_RACES * ("posting" in kinds):
        events = verdict.load(options.record)
        before = set(promise(events))
        falsify(events)
        caught.append(next((breach for breach in promise(events) if breach not in before), None))
        print(f"{promise.__name__}: {(caught[-1] or 'MISSED')[:120]}")
    return all(caught)


commands = {command.__name__: command for command in [host, record, check, doctor]}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("command", choices=commands)
parser.add_argument("record")
parser.add_argument("where", nargs="*")
for flag, default in [("--writers", 3), ("--readers", 6), ("--rounds", 1), ("--seed", 1)]:
    parser.add_argument(flag, type=int, default=default)
parser.add_argument("--schedule", choices=SCHEDULES, default="run", help="by default, one fault of each kind")
parser.add_argument("--keyed", action="store_true", help="with `host`, also changing rows, a view, backups and grants")
parser.add_argument("--races", action="store_true", help="also migrations, broken loads, cursors and an intruder")
parser.add_argument("--roll-to", metavar="BINARY", help="in place of a schedule, a rolling upgrade and its rollback")
parser.add_argument("--no-slow-readers", action="store_true", help="for whom each drain and graceful stop would wait")
parser.add_argument("--no-cuts", action="store_true", help="without nftables: pauses a node that was to be cut off")
parser.add_argument("--upgrade-to", metavar="BINARY", help="the build that takes over the disks after 1,000 commits")
arguments = parser.parse_args()
sys.exit(0 if commands[arguments.command](arguments) else 1)
