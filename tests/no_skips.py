"""In CI, a test that is skipped fails, unless its reason is listed here."""

import os

import pytest

ALLOWED = {"elsewhere each loop is compiled once": "the processor is no x86-64, and so has no AVX2 to leave out"}


def refuse_skip(report):
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if reason not in ALLOWED:
            report.outcome, report.longrepr = "failed", f"CI skips no test, but this one says: {reason}"
    return report


# Outermost, so that expected failures have been marked by then.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return refuse_skip((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return refuse_skip((yield))
