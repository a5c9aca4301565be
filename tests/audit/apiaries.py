"""The audit's tables, and the rows of each batch."""

import random

YARD = "bucket_by = 'apiary', buckets = 48, colocate_with = 'yard'"
MEADOW = "bucket_by = 'scale', buckets = 192, colocate_with = 'meadow'"
TABLES = {
    "batches": ("batch BIGINT, word BIGINT, flag BIGINT", "buckets = 8"),
    "hives": ("apiary BIGINT, hive BIGINT, batch BIGINT, breed TEXT", YARD),
    "harvests": ("apiary BIGINT, hive BIGINT, batch BIGINT, flower TEXT, grams INTEGER", YARD + ", sort_by = 'grams'"),
    "sales": ("jar TEXT, apiary BIGINT, hive BIGINT, batch BIGINT, cents INTEGER", "buckets = 31"),
    "keepers": ("batch BIGINT, keeper TEXT", "replicated = true"),
    "samples": (
        "jar TEXT, batch BIGINT, hive BIGINT, note TEXT, water DECIMAL(9,2), spores DECIMAL(38,6), taken DATE,"
        " tested TIMESTAMP, passed BOOLEAN",
        "buckets = 13",
    ),
    "leases": ("apiary BIGINT, lease TEXT, first_hive BIGINT, last_hive BIGINT", YARD),
    "weighings": (
        "scale TEXT, batch BIGINT, remark TEXT, grams INTEGER, price DECIMAL(20,3), day DATE, dry BOOLEAN",
        MEADOW + ", sort_by = 'remark'",
    ),
    "alarms": ("scale TEXT, batch BIGINT, remark TEXT, level SMALLINT", MEADOW),
    "forecasts": ("batch BIGINT, remark TEXT, sky TEXT", "replicated = true"),
}
# Written once. Of apiary 1's leases, some cover many of its hives, some one and some none.
LEASES = [
    (apiary, f"{apiary}/{first}+{more}", first, first + more)
    for apiary in [1, 2, 3, 150, 777, None]
    for first, more in [(0, 10**9), (-9, 0), *((batch * 100, 1) for batch in [7, 90, 400, 1500, 3000])]
]
NOTES = [None, None, "", " ", "clear", "o'clock", "tab\tand\\", "蜂蜜🐝", "twelve bytes", "thirteen byte", "é" * 300]
BREEDS = ["black", "italian", "buckfast", "carniolan"]
FLAGS_PER_WORD = 60
# Alike up to, at and beyond the lengths at which text tends to be stored otherwise.
REMARKS = [
    *NOTES[1:-1],
    *["swar", "swarm", "Swarm", "swarm ", "swarming bee", "swarming bees", "swarming beet", "50% full", "50_ full"],
    *(f"swarming bees on the lid of hive {n}" for n in ["1", "10", "2", "å"]),
]
SURVEY_EVERY = 12


def rows_of(batch):
    """Two hives in five stand in apiary 1, which makes one large bucket, and some have no apiary."""
    draw = random.Random(batch)
    hives = [
        (
            draw.choice([1, 1, 1, 1, None, *draw.choices(range(2, 200), k=5)]),
            batch * 100 + n,
            batch,
            draw.choice(BREEDS),
        )
        for n in range(draw.randint(1, 14))
    ]
    harvests = [
        (*hive[:3], draw.choice(["clover", "lime", "heather", "räps", None]), draw.randrange(5000))
        for hive in hives
        for _ in range(draw.randrange(8))
    ]
    sales = [
        (f"{hive[1]}-{n}", *hive[:3], draw.randrange(-50, 900)) for hive in hives for n in range(draw.randrange(4))
    ]
    return {
        "batches": [(batch, batch // FLAGS_PER_WORD, 1 << batch % FLAGS_PER_WORD)],
        "hives": hives,
        "harvests": harvests,
        "sales": sales,
        "keepers": [(batch, f"k{batch % 7}")],
        "samples": [sample(draw, *hive[1:3]) for hive in hives for _ in range(draw.randrange(3))],
    } | (survey(draw, batch) if batch % SURVEY_EVERY == 0 else {})


def survey(draw, batch):
    """About once a second, a few rows for nearly every bucket."""

    def scale():
        return draw.choice([None, "", *(f"{kind}{draw.randrange(900)}" for kind in ["s", "scale in row no. "] * 20)])

    def reading():
        price = f"{draw.choice(['', '-'])}{draw.randrange(1, 10 ** draw.choice([1, 5, 17]))}.{draw.randrange(1000):03}"
        values = draw.randrange(-9, 2 ** draw.choice([3, 8, 16, 31])), price, f"2026-12-{draw.randint(10, 31)}"
        return (value if draw.random() < 0.9 else None for value in [*values, draw.choice(["true", "false"])])

    return {
        "weighings": [(scale(), batch, draw.choice(REMARKS), *reading()) for _ in range(500)],
        "alarms": [(scale(), batch, draw.choice(REMARKS), draw.randrange(-3, 300)) for _ in range(150)],
        "forecasts": [(batch, remark, draw.choice(NOTES)) for remark in draw.sample(REMARKS, 5)],
    }


def sample(draw, hive, batch):
    """Its values are written as PostgreSQL prints them, so the reference can keep them as text."""
    sign, day = draw.choice(["", "", "-"]), f"{draw.choice([1899, 1970, 2026])}-0{draw.randint(1, 9)}-28"
    values = [
        f"{sign}{draw.randint(1, 3)}.{draw.choice(['00', '25'])}",
        f"{sign}{draw.randrange(1, 10 ** draw.choice([1, 12, 13, 32]))}.{draw.randrange(10**6):06}",
        day,
        f"{day} 23:59:{draw.randrange(60):02}.{draw.randrange(10**5):05}7",
        draw.choice(["true", "false"]),
    ]
    jar = draw.choice([None, *(f"{hive}-{n}" for n in range(4))])
    return jar, batch, hive, draw.choice(NOTES), *(value if draw.random() < 0.8 else None for value in values)
