"""Runs the pods of a rendered chart as processes, each with a network of its own, in the image's read-only root.

It stands in for the kubelet and the cluster's DNS. It knows nothing of scheduling, limits or a Service's own address."""

import itertools
import os
import shutil
import signal
import subprocess

from cluster import fetch
from packages import contained

USER = 10001
PATH = {"PATH": os.environ["PATH"] + ":/usr/local/bin"}


def ip(command):
    subprocess.run(["ip", *command.split()], check=True)


class Pod:
    def __init__(self, pods, stateful_set, ordinal):
        self.pods, self.name = pods, f"{stateful_set['metadata']['name']}-{ordinal}"
        template = stateful_set["spec"]["template"]
        self.labels, self.subdomain = template["metadata"]["labels"], stateful_set["spec"]["serviceName"]
        (self.container,) = template["spec"]["containers"]
        self.volumes = {volume["name"]: volume for volume in template["spec"]["volumes"]}
        self.folder, self.address, self.process = pods.folder / self.name, None, None
        self.mounts = [["--bind", "-o", "ro", pods.root, pods.root]]
        for mount in self.container["volumeMounts"]:
            target = pods.root / mount["mountPath"][1:]
            target.mkdir(parents=True, exist_ok=True)
            self.mounts.append(["--bind", self._make_volume(mount["name"]), target])

    def _make_volume(self, name):
        folder = self.folder / name
        folder.mkdir(parents=True)
        if secret := self.volumes.get(name, {}).get("secret"):
            for item in secret["items"]:
                shutil.copy(self.pods.secrets[secret["secretName"]][item["key"]], folder / item["path"])
                os.chown(folder / item["path"], 0, USER)
                os.chmod(folder / item["path"], secret["defaultMode"])
        else:
            os.chown(folder, 0, USER)
            folder.chmod(0o2775)
        return folder

    def start(self):
        """At a new address."""
        number = next(self.pods.numbers)
        self.address = f"10.77.0.{number}"
        fields = {"metadata.name": self.name, "status.podIP": self.address}
        self.environment = PATH | {
            each["name"]: each["value"] if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in self.container["env"]
        }
        ip(f"link add name near{number} master pods up type veth peer name far{number}")
        self.pods.publish()
        wire = f"read -r _ && ip link set lo up && ip address add {self.address}/24 dev far{number}"
        command = ["unshare", "--net", "sh", "-c", f'echo && {wire} && ip link set far{number} up && exec "$@"', "sh"]
        command += [*contained(self.pods.root, self.mounts), "berth", *self.container["args"]]
        with open(self.folder / "node.log", "ab") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            self.process = subprocess.Popen(command, env=self.environment, start_new_session=True, **pipes)
        self.process.stdout.readline()
        ip(f"link set far{number} netns {self.process.pid}")
        self.process.stdin.write(b"\n")
        self.process.stdin.close()

    def stop(self, how=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, how)
            self.process.wait(75)

    def run(self, *command, **environment):
        """As `kubectl exec` does."""
        inside = ["nsenter", f"--target={self.process.pid}", "--net", *contained(self.pods.root, self.mounts)]
        return subprocess.check_output([*inside, *command], env=self.environment | environment, text=True)

    def port(self, name):
        return next(each["containerPort"] for each in self.container["ports"] if each["name"] == name)

    def is_ready(self):
        assert self.process.poll() is None, f"{self.name} has ended: {(self.folder / 'node.log').read_text()[-2000:]}"
        probe = self.container["readinessProbe"]["httpGet"]
        try:
            fetch(f"http://{self.address}:{self.port(probe['port'])}{probe['path']}", timeout=3)
        except OSError:
            return False
        return True


class Pods:
    """For a thread in an `own_network`. `secrets` has each Secret's files by their keys."""

    def __init__(self, objects, secrets, root, domain):
        self.secrets, self.root, self.folder, self.domain = secrets, root, root.parent / "pods", domain
        self.numbers = itertools.count(2)
        self.services = {each["metadata"]["name"]: each["spec"] for each in objects if each["kind"] == "Service"}
        sets = [each for each in objects if each["kind"] == "StatefulSet"]
        made = [Pod(self, each, ordinal) for each in sets for ordinal in range(each["spec"]["replicas"])]
        self.by_name = {pod.name: pod for pod in made}
        (root / "etc/host.conf").write_text("multi on\n")

    def __enter__(self):
        ip("link add name pods up type bridge")
        ip("address add 10.77.0.1/24 dev pods")
        return self

    def __iter__(self):
        return iter(self.by_name.values())

    def __exit__(self, *_):
        for pod in self:
            pod.stop(signal.SIGKILL)

    def behind(self, service):
        return [pod for pod in self if self.services[service]["selector"].items() <= pod.labels.items()]

    def publish(self):
        """The names that headless Services give to pods, before those are ready."""
        lines = []
        for name, service in self.services.items():
            if service.get("clusterIP") == "None" and service["publishNotReadyAddresses"]:
                for pod in filter(lambda pod: pod.address, self.behind(name)):
                    lines.append(f"{pod.address} {name}.{self.domain}\n")
                    lines.append(f"{pod.address} {pod.name}.{pod.subdomain}.{self.domain}\n")
        draft = self.root / "etc/hosts.new"
        draft.write_text("".join(lines))
        draft.rename(self.root / "etc/hosts")
