"""Holds a record of the [jars](jars.py) against the promises about rows that change, views, caches and backups."""

import bisect
import itertools

from jars import KEEPERS, TALLY, Shelf, changes


def tallies(event):
    return {keeper: last for keeper, label, _, last in event.get("rows", []) if label == TALLY}


def chain(record, keeper):
    """The keeper's transactions that took effect, in order, as the last answer has them."""
    turns = {turn["number"]: turn for turn in record["turn"]}
    number = next((tallies(count)[keeper] for count in reversed(record["count"]) if tallies(count)), 0)
    links = []
    while number:
        links.append(turns[number])
        number = turns[number]["follows"]
    return links[::-1]


def places(links):
    return {0: 0} | {turn["number"]: place for place, turn in enumerate(links, 1)}


def no_lost_update(record):
    """The chains hold every confirmed transaction, and none that was refused or rolled back."""
    kept = {turn["number"] for keeper in KEEPERS for turn in chain(record, keeper)}
    for turn in record["turn"]:
        unknown = "commit_sent" in turn and turn.get("error") in ("40003", "lost")
        if not unknown and (turn.get("outcome") == "COMMIT") != (turn["number"] in kept):
            yield f"turn {turn['id']} ended in {turn.get('outcome') or turn.get('error')}, which the chain belies"


def exact_and_fresh_jars(record):
    """An answer is that of one link: the one that it names, if any, and none that was too old or too new."""
    reads = [event for event in record["count"] + record["backup"] if "rows" in event]
    for keeper in KEEPERS if reads else []:
        links, shelf = chain(record, keeper), Shelf(keeper)
        place_of, answers = places(links), [shelf.answers()]
        for turn in links:
            for reported, change in zip(turn["counts"], changes(turn["number"])):
                if reported not in (None, expected := shelf.apply(*change)):
                    yield f"turn {turn['id']}: {change[0]} reported {reported} rows for {expected}"
            answers.append(shelf.answers())

        known = [(turn["ended"], place_of[turn["number"]]) for turn in links if turn.get("outcome") == "COMMIT"]
        known += [(read["ended"], place_of.get(tallies(read).get(keeper), 0)) for read in reads]
        times, known_places = zip(*sorted([(0, 0), *known]))
        due = list(itertools.accumulate(known_places, max))
        sent = [turn.get("commit_sent", float("inf")) for turn in links]
        for read in reads:
            oldest = due[bisect.bisect_left(times, read["began"]) - 1]
            possible = range(oldest, bisect.bisect_left(sent, read.get("taken", read["ended"])) + 1)
            if named := tallies(read):
                possible = [place for place in possible if place == place_of.get(named.get(keeper))]
            got = hash(tuple(sorted(tuple(row[1:]) for row in read["rows"] if row[0] == keeper and row[1] != TALLY)))
            if not any(answers[place][read["name"].split("/")[0]] == got for place in possible):
                yield f"{read['kind']} {read['id']} ({read['name']}): keeper {keeper} is at none of the links {possible}"


def one_order_of_keepers(record):
    place_of = [places(chain(record, keeper)) for keeper in KEEPERS]
    named = filter(None, map(tallies, record["count"]))
    versions = sorted({tuple(place_of[keeper].get(each.get(keeper), -1) for keeper in KEEPERS) for each in named})
    for earlier, later in itertools.pairwise(versions):
        if any(map(int.__gt__, earlier, later)):
            yield f"one answer is at the links {earlier}, and another at {later}"


def conflicts_have_causes(record):
    """A rival for the same row, or replicas that were refilled meanwhile, which takes a fault in the last minute."""
    taken = {(keeper, turn["follows"]) for keeper in KEEPERS for turn in chain(record, keeper) if "error" in turn}
    for turn in record["turn"]:
        if turn.get("error") == "40001" and turn["keeper"] != 0 and (turn["keeper"], turn.get("follows")) not in taken:
            if not any(f["began"] < turn["ended"] < f.get("ended", turn["ended"]) + 60 for f in record["fault"]):
                yield f"turn {turn['id']} had no rival: {turn['message']}"


def duplicates_have_causes(record):
    """Only a change that inserts may meet a key, and only if a rival's commit came while it ran."""
    for turn in (turn for turn in record["turn"] if turn.get("error") == "23505"):
        links = chain(record, turn["keeper"])
        raced = any(link["commit_sent"] < turn["ended"] and turn["began"] < link["ended"] for link in links)
        if not (raced and any(kind in ("merge", "move") for kind, *_ in changes(turn["number"]))):
            yield f"turn {turn['id']} had no rival: {turn['message']}"


def grants_bind(record):
    for visit in record["visit"]:
        if visit["answered"] != visit["granted"]:
            yield f"visit {visit['id']} was {'answered' if visit['answered'] else 'refused'}"


PROMISES = [
    no_lost_update,
    exact_and_fresh_jars,
    one_order_of_keepers,
    conflicts_have_causes,
    duplicates_have_causes,
    grants_bind,
]
