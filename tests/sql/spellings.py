"""Makes up spellings of dates, times, intervals and numbers, good and bad, and asks PostgreSQL what they mean.

    python3 tests/sql/spellings.py postgres://HOST/DATABASE [COUNT [SEED]] > crates/sql/tests/spellings.tsv

`cargo test -p berth-sql --test spellings` then compares. Each line has a type, a session's zone, a text, and its value as integers
or the SQLSTATE that it was refused with.
"""

import random
import sys

import psycopg

SESSIONS = ["UTC", "Europe/Berlin", "america/new_york", "Australia/Lord_Howe", "Asia/Tokyo", "GMT+02:00", "5.5", "-8"]
ZONES = """Z z UTC GMT CET cest EST PDT MSK IST SGT Europe/Berlin america/new_york Asia/Kolkata Japan UTC+3 GMT-02:30
Etc/GMT+5 Mars/Base XYZ +1 -8 +01 +0530 -530 +05:30 -03:30:15 +16 +15:59 +01:60 -00""".split()
MONTHS = "jan Feb MAR apr May june Jul august sep sept October nov dec janu".split()
UNITS = """us usec microseconds ms msecs millisecond s sec seconds m min minutes h hr hours d day days w week weeks mon
months y yr years dec decades c century mil millennia quarter fortnight""".split()
QUALIFIERS = ["year", "month", "day", "hour", "minute", "second", "year to month", "day to hour", "day to minute"]
QUALIFIERS += ["day to second", "hour to minute", "hour to second", "minute to second"]
MICROSECONDS = "(extract(epoch FROM v) * 1000000)::bigint"
INTERVAL_PARTS = """extract(year FROM v) * 12 + extract(month FROM v) || ' ' || extract(day FROM v) || ' '
|| extract(hour FROM v) * 3600000000 + extract(minute FROM v) * 60000000 + extract(microsecond FROM v)"""
VALUES = {
    "date": "v - date '1970-01-01'",
    "time": MICROSECONDS,
    "timestamp": MICROSECONDS,
    "timestamptz": MICROSECONDS,
    "numeric(12,3)": "(v * 1000)::bigint",
    "float8": "encode(float8send(v), 'hex')",
    "integer": "v",
    "boolean": "v",
}


def one(*choices):
    return random.choice(choices)


def maybe(text, chance=0.3):
    return text if random.random() < chance else ""


def digits(most):
    return "".join(random.choices("0123456789" + one("", "999999", "050"), k=random.randint(1, most)))


def padded(low, high):
    return f"{random.randint(low, high):0{one(1, 2, 2)}}"


def date():
    year = one(2024, 2024, 2023, 1999, 1969, 2100, 1900, 24, 69, 70, 5, 0, 999, 12024, random.randint(1975, 2060))
    y, m, d, name = f"{year:0{one(2, 4, 4)}}", padded(1, 13), padded(1, 31), one(*MONTHS)
    mark = one(*"---/.")
    changes = one("2024-03-31", "2024-10-27", "2024-03-10", "2024-11-03", "2024-04-07", "2024-10-06")
    orders = [(y, m, d), (y, m, d), (m, d, y), (y, name, d), (d, name, y), (name, d, y)]
    packed = [f"{y}{m:0>2}{d:0>2}", f"{y}{mark}{random.randint(1, 367):03}", f"J{random.randint(0, 2500000)}"]
    return one(
        mark.join(one(*orders)),
        f"{y}-{m:0>2}-{d:0>2}",
        changes,
        one(" ".join(one(*orders)), f"{name} {d}, {y}", f"Mon, {d} {name} {y}", f"{d}{name}{y}", *packed),
    )


def time():
    h, m, s = one(padded(0, 25), padded(0, 3)), padded(0, 60), padded(0, 61)
    fraction = maybe("." + digits(10))
    packed = one(f"{h:0>2}{m:0>2}", f"{h:0>2}{m:0>2}{s:0>2}{fraction}", "24:00:00", "23:59:60", "allballs", h)
    clock = one(f"{h}:{m}{maybe(fraction)}", f"{h}:{m}:{s}{fraction}", f"{h:0>2}:{m:0>2}:{s:0>2}{fraction}", packed)
    return clock + maybe(one(" am", " PM", "pm"), 0.15)


def zone():
    return maybe(one("", " ", " ") + one(*ZONES), 0.5)


def timestamp():
    usual = date() + maybe(one(" ", " ", " ", "T", " at ") + time(), 0.8) + zone() + maybe(one(" BC", " ad"), 0.05)
    return one(*[usual] * 8, f"{time()} {date()}", f"Tue {one(*MONTHS)} {padded(1, 31)} {time()}{zone()} 2024")


def amount():
    return maybe(one(*"--+")) + one(digits(2), digits(2), digits(10), "") + maybe("." + digits(8))


def interval():
    clock = (
        maybe(one(*"-+")) + f"{digits(3)}:{padded(0, 60)}" + maybe(f":{padded(0, 60)}", 0.6) + maybe("." + digits(8))
    )
    amounts = [amount() + one(" ", " ", "") + one(*UNITS) for _ in range(random.randint(1, 3))]
    words = maybe("@ ", 0.1) + one(" ", " ", ", ").join(amounts) + maybe(" " + clock) + maybe(" ago", 0.1)
    years = maybe("-") + f"{digits(2)}-{padded(0, 12)}"
    iso = "P" + "".join(maybe(amount() + letter, 0.5) for letter in "YMWD")
    iso += maybe("T" + "".join(maybe(amount() + letter, 0.5) for letter in "HMS"), 0.5)
    standard = one(years, f"{amount()} {clock}", f"{years} {amount()} {clock}", f"{amount()} {amount()}")
    return one(
        words, words, words, clock, amount(), standard, iso, one("P0001-02-03T04:05:06", "P00010203T040506", iso)
    )


def number():
    plain = amount() + maybe(one(*"eE") + maybe(one(*"-+"), 0.5) + digits(3), 0.2)
    return one(*[plain] * 9, one("NaN", "-inf", "Infinity", "+Infinity", "1,5", "1 000"))


def truth():
    word = one("true", "FALSE", "yes", "no", "on", "off", "1", "0", "10", "none")
    return word[: random.randint(1, 5)]


def damaged(text):
    """One in ten has a character more or less."""
    if random.random() < 0.9:
        return maybe(" ", 0.05) + text + maybe(" ", 0.05)
    at = random.randint(0, len(text))
    return text[:at] + one("", *" -:./0,t") + text[at + one(0, 1) :]


def case():
    kind, spell = one(
        ("date", one(date, timestamp)),
        ("time", lambda: maybe(date() + " ", 0.1) + time() + zone()),
        ("timestamp", timestamp),
        ("timestamptz", timestamp),
        ("timestamptz", timestamp),
        ("interval", interval),
        ("interval" + maybe(" " + one(*QUALIFIERS), 0.7), interval),
        one(("numeric(12,3)", number), ("float8", number), ("integer", number), ("boolean", truth)),
    )
    return kind, one(*SESSIONS) if kind == "timestamptz" else "UTC", damaged(spell())


def meaning(postgres, kind, session, text):
    query = f"SELECT ({VALUES.get(kind, INTERVAL_PARTS)})::text FROM (SELECT '{text}'::{kind} AS v) AS given"
    postgres.execute(f"SET TIME ZONE '{session}'")
    try:
        return postgres.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


if __name__ == "__main__":
    url, count, seed = [*sys.argv[1:], *[None, 4000, 0][len(sys.argv) - 1 :]]
    random.seed(int(seed))
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as postgres:
        for each in sorted({case() for _ in range(int(count))}):
            print(*each, meaning(postgres, *each), sep="\t")
