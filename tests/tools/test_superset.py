"""Superset's SQL Lab, in a real browser: a query's rows, and its Stop button."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright

from cluster import ROOT, fetch, free_port, wait_until

SUPERSET = ROOT / "target/tools/superset/bin/superset"
ENDLESS = "SELECT max(n / 7) AS endless FROM generate_series(1, 1000000000000) AS g(n)"


@pytest.fixture
def superset(url, run, tmp_path):
    variables = {"SUPERSET_HOME": str(tmp_path), "SUPERSET_SECRET_KEY": os.urandom(24).hex()}
    person = "--username ann --firstname A --lastname N --email ann@example.com --password secret"
    for step in ["db upgrade", f"fab create-admin {person}", "init", f"set-database-uri -d Berth -u {url}"]:
        run(SUPERSET, *step.split(), **variables)
    port = free_port()

    def is_up():
        try:
            return fetch(f"http://127.0.0.1:{port}/health")
        except OSError:
            return False

    command = [SUPERSET, "run", "--port", str(port), "--with-threads"]
    with (tmp_path / "log").open("w") as log:
        with subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log) as server:
            try:
                wait_until(is_up, "Superset to start", timeout=180)
                yield f"http://127.0.0.1:{port}"
            finally:
                server.kill()


def test_sql_lab_runs_a_query_and_stops_another(cluster, superset, tmp_path):
    def running():
        return cluster.sql("SELECT id FROM system.queries WHERE state = 'running' AND sql LIKE '%%AS endless%%'")

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(90_000)

        def run(sql):
            page.goto(f"{superset}/sqllab/?dbid=1&schema=public&sql={sql}")
            expect(page.locator(".ace_content").first).to_contain_text(sql[:18], timeout=90_000)
            page.get_by_role("button", name="Run").first.click()

        try:
            page.goto(f"{superset}/login/")
            page.fill("#username", "ann")
            page.fill("#password", "secret")
            page.keyboard.press("Enter")
            page.wait_for_url("**/welcome/")

            run("SELECT lower(code) AS name, cranes FROM ports")
            expect(page.get_by_text("rtm", exact=True)).to_be_visible(timeout=90_000)

            run(ENDLESS)
            wait_until(running, "the query to run")
            page.get_by_role("button", name="Stop").first.click()
            wait_until(lambda: not running(), "the query to end", timeout=20)
        finally:
            page.screenshot(path=tmp_path / "last.png")
