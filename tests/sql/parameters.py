"""A query's constants as parameters of a prepared statement."""

import datetime
import re
from decimal import Decimal

# Those on the right of a comparison.
COMPARED = re.compile(r"(?<=[=<>] )(?:(DATE|TIMESTAMP) )?('[^']*'|-?\d+(?:\.\d+)?)(?=\))")


def lifted(sql):
    """The statement, its values, and other values of the same types. Equal constants are one parameter."""
    numbers = {}
    statement = COMPARED.sub(lambda found: f"${numbers.setdefault(found.groups(), len(numbers) + 1)}", sql)
    pairs = [_with_another(*constant) for constant in numbers]
    return statement, [value for value, _ in pairs], [other for _, other in pairs]


def _with_another(kind, text):
    if kind:
        value = (datetime.date if kind == "DATE" else datetime.datetime).fromisoformat(text.strip("'"))
        return value, value + datetime.timedelta(days=1)
    if text.startswith("'"):
        return text.strip("'"), "ab"
    value = Decimal(text) if "." in text else int(text)
    return value, value + 1
