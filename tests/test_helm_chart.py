"""The chart in deploy/helm, and the steps of docs/kubernetes.md."""

import re
import shlex
import shutil
import signal
import subprocess
import tomllib

import kubernetes_validate
import psycopg
import pytest
import yaml

import packages
import releases
from cluster import BERTH, ROOT, berth, build_of, wait_until
from faults.machines import own_network
from pods import Pods

CHART = ROOT / "deploy/helm/berth"
GUIDE = (ROOT / "docs/kubernetes.md").read_text().replace("\\\n", "")
DOMAIN = "analytics.svc.cluster.local"
SMALL = [
    f"--set={role}.settings.{each}" for role in ("coordinator", "worker") for each in ("threads=2", "memory=1000000000")
]


def helm(*arguments, check=True):
    program = shutil.which("helm", path=releases.CACHE / "helm/bin") or "helm"
    return subprocess.run([program, *arguments], cwd=ROOT, capture_output=True, text=True, check=check)


def in_guide(start):
    """The words that follow `start` in the guide's command."""
    line = re.search(rf"(?m)^{start} (.*)", GUIDE)[1]
    return shlex.split(line.replace("$domain", DOMAIN))


def render(*more):
    return list(filter(None, yaml.safe_load_all(helm("template", *in_guide("helm install"), *more).stdout)))


def test_the_chart_passes_the_linter_and_kubernetes_schemas():
    helm("lint", "--strict", *in_guide("helm install")[1:])
    extra = "env[0].name=AWS_REGION,env[0].value=x,envFrom[0].secretRef.name=keys,volumes[0].name=ldap"
    extra += ",volumes[0].secret.secretName=ldap,volumeMounts[0].name=ldap,volumeMounts[0].mountPath=/ldap"
    objects = render("--set=worker.storageClass=fast,worker.perZone=200", f"--set={extra}", *SMALL)
    assert sum(all(word in str(each) for word in ("AWS_REGION", "secretRef", "/ldap")) for each in objects) == 6
    assert sum(each["spec"].get("replicas", 0) for each in objects) == 606
    for each in objects:
        kubernetes_validate.validate(each, kubernetes_validate.latest_version(), strict=True)
    assert build_of(BERTH).startswith(yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] + "+")


@pytest.mark.parametrize("zones", ["{a,b}", "{a,a,b}", "{a,b,c,c}", "{a,b,c,d}"])
def test_the_chart_needs_three_zones(zones):
    refused = helm("template", *in_guide("helm install"), f"--set=zones={zones}", check=False)
    assert refused.returncode != 0 and "three different zones" in refused.stderr


@pytest.mark.root
def test_the_charts_pods_form_a_cluster_that_outlives_their_addresses(tmp_path):
    berth("credentials", *in_guide("berth credentials"), cwd=tmp_path)
    secret, *files = in_guide("kubectl -n analytics create secret generic")
    files = [tmp_path / each.removeprefix("--from-file=") for each in files]
    password = tomllib.loads((tmp_path / "credentials/passwords.toml").read_text())["admin"]
    root = packages.unpack_image(packages.build(tmp_path / "packages"), tmp_path)

    def sql(statement):
        pod = pods.behind("berth")[-1]
        checked = {"sslmode": "verify-full", "sslrootcert": tmp_path / "credentials/authority.pem"}
        where = {"host": f"berth.{DOMAIN}", "hostaddr": pod.address, "port": pod.port("postgres")}
        with psycopg.connect(dbname="berth", user="admin", password=password, **where, **checked) as db:
            cursor = db.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def wait_for_all():
        wait_until(lambda: all(pod.is_ready() for pod in pods), "all pods to be ready", 120)
        url = re.search(r'url="(.*)"', GUIDE)[1].replace("$c", f"berth-coordinator.{DOMAIN}")
        assert pods.behind("berth")[0].run("berth", "upgrade", "--wait=1m", BERTH_URL=url, PGPASSWORD=password) == ""

    with own_network(), Pods(render(*SMALL), {secret: {each.name: each for each in files}}, root, DOMAIN) as pods:
        for pod in pods:
            pod.start()
        for role in "catalog", "coordinator":
            for pod in pods.behind(f"berth-{role}"):
                pod.run("berth", role, "--vouch", "new")
        wait_for_all()
        zones = sql("SELECT zone, count(*) FROM system.workers GROUP BY 1 ORDER BY 1")
        assert zones == [("eu-1a", 2), ("eu-1b", 2), ("eu-1c", 2)]
        assert not list(pods.folder.glob("*-worker-*/credentials/node.key"))
        sql("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 1000) n")

        for name in "berth-worker-a-0", "berth-coordinator-b-0", "berth-catalog-c-0":
            pods.by_name[name].stop()
            pods.by_name[name].start()
            wait_for_all()
            sql("INSERT INTO numbers VALUES (1)")

        for pod in pods:
            pod.stop(signal.SIGKILL)
        for pod in pods:
            pod.start()
        wait_for_all()
        assert sql("SELECT count(*), sum(n) FROM numbers") == [(1003, 500503)]
