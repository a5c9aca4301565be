"""Marks the tests of the bugs in the README's known issues. A mark goes with its bug's fix."""

import pytest


class BrokenPromise(AssertionError):
    pass


def expect(holds, seen=""):
    """The assertion that a known bug fails. Any other failure, as of the set-up, still fails the test."""
    if not holds:
        raise BrokenPromise(seen)


def known_bug(what):
    """The test must fail by `expect`, every time."""
    return pytest.mark.xfail(reason=what, raises=BrokenPromise, strict=True)
