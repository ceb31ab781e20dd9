"""Runs the pods of deploy/kubernetes.yaml as processes, each on a loopback address of its own."""

import collections
import contextlib
import re
import signal
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
import yaml

from tests.fault.network import run_command
from tests.known_issues.namespaces import run_in_namespaces
from tests.metadata.members import create_hosts
from tests.server.http_client import HttpClient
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
    text = re.sub(r"(\[::\]|\b127\.0\.0\.1):", f"{pod.host}:", text)
    for other in pods:
        service_name = other.stateful_set["serviceName"]
        if SERVICES[service_name].get("publishNotReadyAddresses"):
            text = re.sub(rf"{other.name}\.{service_name}(\.feeds\.svc)?", other.host, text)
    volumes = {"data": directory / pod.name, "tls": directory / "security/hosts/snapknn"}
    for mount in pod.get_container()["volumeMounts"]:
        text = text.replace(mount["mountPath"], str(volumes[mount["name"]]))
    return text


class Deployment:
    """Starts and probes the pods as the StatefulSet controller and the kubelet would."""

    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        self.pods = [
            Pod(f"{name}-{i}", spec) for name, spec in STATEFUL_SETS.items() for i in range(spec["replicas"])
        ]
        hosts = create_hosts(len(self.pods))
        for pod, host in zip(self.pods, hosts, strict=True):
            pod.host = host
        run_snapknn(
            "certificates", "--directory", directory / "security", "--host=snapknn", "--alias", *hosts
        )

    def list_pods(self, name):
        return [pod for pod in self.pods if pod.stateful_set is STATEFUL_SETS[name]]

    def translate_command(self, pod, command):
        return [translate_text(word, pod, self.pods, self.directory) for word in command]

    def passes_probe(self, pod, name):
        probe = pod.get_container()[name]
        if "httpGet" in probe:
            url = "{scheme}://127.0.0.1:{port}{path}".format(**probe["httpGet"])
            command = ["curl", "--silent", "--fail", "--insecure", url]
        else:
            command = probe["exec"]["command"]
        return subprocess.call(self.translate_command(pod, command)) == 0

    def wait_until_ready(self, pod):
        wait_until(lambda: self.passes_probe(pod, "readinessProbe"), f"{pod.name} is ready")

    def start_pod(self, pod):
        arguments = self.translate_command(pod, pod.get_container()["args"])
        self.processes[pod.name] = subprocess.Popen([BINARY, *arguments])

    def stop_pod(self, pod):
        """A node skips its handover, so that only the readiness probes protect the lookups."""
        if process := self.processes.pop(pod.name, None):
            process.send_signal(signal.SIGINT)
            process.wait()

    def start_all_pods(self):
        for pod in self.pods:
            self.start_pod(pod)
            if pod.stateful_set.get("podManagementPolicy") != "Parallel":
                self.wait_until_ready(pod)
        for pod in self.pods:
            self.wait_until_ready(pod)

    def stop_all_pods(self):
        for pod in reversed(self.pods):
            self.stop_pod(pod)

    def connect(self, pod):
        security_directory = self.directory / "security"
        password = (security_directory / "admin.password").read_text().strip()
        context = ssl.create_default_context(cafile=security_directory / "ca.pem")
        return HttpClient(f"{pod.host}:8001", context, {"Authorization": f"Bearer {password}"})


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    try:
        deployment.start_all_pods()
        yield deployment
    finally:
        deployment.stop_all_pods()


def test_every_pod_becomes_ready_again_after_all_have_stopped(deployment):
    deployment.stop_all_pods()
    deployment.start_all_pods()
    assert deployment.passes_probe(deployment.pods[-1], "livenessProbe")


def test_grace_periods_outlast_the_default_stop_timeout():
    (minutes,) = re.findall(r"--stop-timeout DURATION\W+(\d+)m", run_snapknn("node", "--help").stdout)
    assert f'stop-timeout = "{minutes}m"' in (REPOSITORY_DIRECTORY / "deploy/node.toml").read_text()
    unit = (REPOSITORY_DIRECTORY / "deploy/snapknn-node.service").read_text()
    (unit_timeout_s,) = re.findall(r"^TimeoutStopSec=(\d+)$", unit, re.MULTILINE)
    pod_timeout_s = STATEFUL_SETS["snapknn-node"]["template"]["spec"]["terminationGracePeriodSeconds"]
    assert min(int(unit_timeout_s), pod_timeout_s) >= 60 * int(minutes) + 30


def test_rolling_update_of_the_nodes_fails_no_lookup(deployment):
    reader, *other_pods = deployment.list_pods("snapknn-node")
    is_finished = threading.Event()

    def repeat_lookups(client):
        statuses = collections.Counter()
        while not is_finished.is_set():
            lookup = {"users": list(range(1000)), "min_snapshot": 1, "count": 1}
            statuses[client.send_request("POST", "/v1/lookup", lookup).status] += 1
        return statuses

    with deployment.connect(reader) as client, ThreadPoolExecutor() as executor:
        for first_id in range(0, 100_000, 10_000):
            users = [{"id": first_id + index, "vector": [index] * 64} for index in range(10_000)]
            client.post_json("/v1/write", users=users)
        client.post_json("/v1/snapshots")
        lookups = executor.submit(repeat_lookups, client)
        try:
            for pod in reversed(other_pods):
                deployment.stop_pod(pod)
                deployment.start_pod(pod)
                deployment.wait_until_ready(pod)
        finally:
            is_finished.set()
        assert list(lookups.result()) == [200]


def test_members_that_the_status_shows_as_live_can_be_restarted_in_turn(deployment):
    """A recovery, which follows the loss of a quorum, would start another generation."""
    members = deployment.list_pods("snapknn-metadata")

    def get_generation_id(pod):
        deployment.wait_until_ready(pod)
        directory = deployment.directory / "security/hosts/snapknn"
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "node.pem", directory / "node-key.pem")
        with HttpClient(f"{pod.host}:7381", context) as supervisor:
            return supervisor.get_json("/state")["generation_id"]

    def are_members_live(client):
        entries = client.send_request("GET", "/v1/status").parse_json().get("metadata_members", [])
        return [entry["state"] for entry in entries] == ["live"] * len(members)

    generation_id = get_generation_id(members[0])
    with deployment.connect(deployment.pods[-1]) as client:
        for pod in members:
            deployment.stop_pod(pod)
            deployment.start_pod(pod)
            wait_until(lambda: are_members_live(client), "every member is live")
    assert get_generation_id(members[0]) == generation_id


@pytest.mark.parametrize("host", ["[::1]", "127.0.0.1"], ids=["ipv6", "ipv4"])
@run_in_namespaces
def test_listen_addresses_form_a_cluster_in_either_address_family(host, tmp_path):
    run_command("ip", "link", "set", "lo", "up")
    flags = {"metadata": [f"--members={host}:7381"], "node": [f"--metadata={host}:7379", "--nodes=1"]}
    with contextlib.ExitStack() as stack:
        for role, role_flags in flags.items():
            arguments = Pod(role, STATEFUL_SETS[f"snapknn-{role}"]).get_container()["args"]
            command = [BINARY, role, *role_flags, *(flag for flag in arguments if "listen=" in flag)]
            command += [
                "--insecure",
                f"--advertise-host={host.strip('[]')}",
                f"--data-directory={tmp_path / role}",
            ]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        run_snapknn("lookup", "--endpoint", f"{host}:7001", "--retry-timeout", "30s", 1)
