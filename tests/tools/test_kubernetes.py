"""Runs the pods of deploy/kubernetes.yaml as processes, each on a loopback address of its own."""

import contextlib
import re
import subprocess
from dataclasses import dataclass

import yaml

from tests.metadata.members import create_hosts
from tests.support.client import wait_until
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, run_snapknn

OBJECTS = list(yaml.safe_load_all((REPOSITORY_DIRECTORY / "deploy/kubernetes.yaml").read_text()))
STATEFUL_SETS = {item["metadata"]["name"]: item["spec"] for item in OBJECTS if item["kind"] == "StatefulSet"}
SERVICES = {item["metadata"]["name"]: item["spec"] for item in OBJECTS if item["kind"] == "Service"}


@dataclass
class Pod:
    name: str
    stateful_set: dict
    host: str = ""

    def get_container(self):
        return self.stateful_set["template"]["spec"]["containers"][0]


def translate_text(text, pod, pods, directory):
    """Replaces the variables, addresses and paths that Kubernetes would provide to `pod`."""
    fields = {"metadata.name": pod.name, "metadata.namespace": "feeds", "spec.nodeName": pod.host}
    for variable in pod.get_container()["env"]:
        text = text.replace(f"$({variable['name']})", fields[variable["valueFrom"]["fieldRef"]["fieldPath"]])
    text = re.sub(r"\b(0\.0\.0\.0|127\.0\.0\.1):", f"{pod.host}:", text)
    for other in pods:
        service_name = other.stateful_set["serviceName"]
        if SERVICES[service_name].get("publishNotReadyAddresses"):
            text = re.sub(rf"{other.name}\.{service_name}(\.feeds\.svc)?", other.host, text)
    volumes = {"data": directory / pod.name, "tls": directory / "security/hosts/snapknn"}
    for mount in pod.get_container()["volumeMounts"]:
        text = text.replace(mount["mountPath"], str(volumes[mount["name"]]))
    return text


def test_every_pod_becomes_ready(tmp_path):
    pods = [Pod(f"{name}-{i}", spec) for name, spec in STATEFUL_SETS.items() for i in range(spec["replicas"])]
    hosts = create_hosts(len(pods))
    for pod, host in zip(pods, hosts, strict=True):
        pod.host = host
    run_snapknn("certificates", "--directory", tmp_path / "security", "--host=snapknn", "--alias", *hosts)

    def passes_probe(pod, name):
        probe = pod.get_container()[name]
        if "httpGet" in probe:
            url = "{scheme}://127.0.0.1:{port}{path}".format(**probe["httpGet"])
            command = ["curl", "--silent", "--fail", "--insecure", url]
        else:
            command = probe["exec"]["command"]
        return subprocess.call([translate_text(word, pod, pods, tmp_path) for word in command]) == 0

    def wait_until_ready(pod):
        wait_until(lambda: passes_probe(pod, "readinessProbe"), f"{pod.name} is ready")

    with contextlib.ExitStack() as stack:
        for pod in pods:
            arguments = [translate_text(word, pod, pods, tmp_path) for word in pod.get_container()["args"]]
            process = stack.enter_context(subprocess.Popen([BINARY, *arguments]))
            stack.callback(process.terminate)
            if pod.stateful_set.get("podManagementPolicy") != "Parallel":
                wait_until_ready(pod)
        for pod in pods:
            wait_until_ready(pod)
        assert passes_probe(pods[-1], "livenessProbe")
