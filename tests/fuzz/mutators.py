"""Ways to damage an input. Each takes a `random.Random`, and nothing else is random."""

import copy
import re

EDGES = [
    0,
    1,
    2,
    4,
    8,
    0x7F,
    0x80,
    0xFF,
    0x7FFF,
    0xFFFF,
    2**24,
    2**31 - 1,
    2**31,
    2**32 - 1,
    2**63 - 1,
    2**63,
    2**64 - 1,
]
WORDS = r"""( ) [ ] , ; . * / - + % || :: = < ' " $$ /* -- \ $0 $1 $2 $65536 NULL NOT AND IN ALL ANY AS ON OVER () '' é
    0 -1 1e400 0.000000000000000000000000000000000000001 9223372036854775807 -9223372036854775808 2147483647
    'NaN' 'infinity' '0001-01-01' '262142-12-31' '{}' '%' true DISTINCT SELECT FROM UNION JOIN LIMIT INTERVAL ARRAY
    int text date numeric(38,38) timestamptz interval regclass""".split()
TOKEN = re.compile(r"'[^']*'|\$?[\w.]+|::|\S")


def bytes_(dice, data):
    data = bytearray(data)
    for _ in range(dice.choice([1, 1, 1, 2, 3, 8])):
        at, span = dice.randint(0, len(data)), dice.choice([1, 2, 4, 8, 32])
        match dice.randrange(8):
            case 0 | 1 if at < len(data):
                data[at] ^= 1 << dice.randrange(8)
            case 2 | 3:
                width = min(span, 8)
                at -= at % dice.choice([1, width])
                data[at : at + width] = (dice.choice(EDGES) % 256**width).to_bytes(
                    width, dice.choice(["big", "little"])
                )
            case 4:
                data[at : at + dice.choice([0, span])] = dice.choice(
                    [dice.randbytes(span), dice.choice(WORDS).encode()]
                )
            case 5:
                del data[at : at + span]
            case 6:
                data[at:at] = data[at : at + span] * dice.choice([1, 2, 10, 300])
            case _:
                del data[max(at, len(data) - 64) :]
    return bytes(data)


def sql(dice, text, others):
    """Changes whole tokens, so that more of the results get past the parser."""
    tokens = TOKEN.findall(text)
    for _ in range(dice.choice([1, 1, 2, 3])):
        at, span = dice.randint(0, len(tokens)), dice.choice([1, 1, 2, 5])
        match dice.randrange(6):
            case 0:
                tokens[at : at + dice.randrange(2)] = [dice.choice(WORDS)]
            case 1:
                donor = TOKEN.findall(dice.choice(others))
                start = dice.randrange(len(donor))
                tokens[at : at + dice.randrange(span + 1)] = donor[start : start + span]
            case 2:
                del tokens[at : at + span]
            case 3:
                tokens[at:at] = tokens[at : at + span] * dice.choice([1] * 20 + [3, 10, 3000])
            case _ if literals := [index for index, token in enumerate(tokens) if token[0] in "'0123456789"]:
                tokens[dice.choice(literals)] = dice.choice([word for word in WORDS if word[-1] in "'0123456789L"])
    return " ".join(tokens)


def json(dice, document, change_text):
    """Changes one value, anywhere in the document."""
    document = copy.deepcopy(document)
    places, open_ = [], [document]
    for parent in open_:
        for key in list(parent) if isinstance(parent, dict) else range(len(parent)):
            places.append((parent, key))
            open_ += [parent[key]] if isinstance(parent[key], dict | list) else []
    if not places:
        return document
    (parent, key), (other, other_key) = dice.choice(places), dice.choice(places)
    match dice.randrange(6):
        case 0:
            del parent[key]
        case 1:
            parent[key] = dice.choice([None, True, -1, 1e308, "", [], {}, "result", "gather", "broadcast"])
        case 2 if isinstance(parent, list):
            parent.extend(copy.deepcopy(parent[key]) for _ in range(dice.choice([1, 1, 100])))
        case 3 | 4 if isinstance(parent[key], str):
            parent[key] = change_text(key, parent[key])
        case _:
            parent[key] = copy.deepcopy(other[other_key])
    return document
