"""The configuration files of deploy/, and the clients on a secured cluster."""

import contextlib
import json
import subprocess

import pytest

import snapknn
from tests.metadata.members import create_hosts
from tests.support.client import wait_until
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, run_snapknn
from tests.tools.rows import generate_vectors, save_array

VECTORS = generate_vectors(60, dimension=64)


@contextlib.contextmanager
def run_machines(directory, hosts, edit_config, roles=("metadata", "node")):
    """Runs `roles` on each host, from deploy/ with loopback replaced by the host's own address."""
    with contextlib.ExitStack() as stack:
        for role in roles:
            for host in hosts:
                text = edit_config((REPOSITORY_DIRECTORY / f"deploy/{role}.toml").read_text(), host)
                config_file = directory / f"{host}-{role}.toml"
                config_file.write_text(
                    text.replace("127.0.0.1", host).replace("/var/lib", f"{directory}/{host}")
                )
                process = stack.enter_context(subprocess.Popen([BINARY, role, "--config", config_file]))
                stack.callback(process.terminate)
        yield


def test_shipped_files_run_one_machine(tmp_path):
    (host,) = create_hosts(1)
    with run_machines(tmp_path, [host], lambda text, _: text):
        wait_until(
            lambda: run_snapknn("status", "--endpoint", f"{host}:7001", check=False).returncode == 0, "status"
        )
        with snapknn.Client(f"{host}:7001") as client:
            client.write_atomically(
                item_ids=range(60), item_vectors=VECTORS, user_ids=[1], user_vectors=VECTORS[7]
            )
            client.take_snapshot()
            assert client.get_neighbors(1).item_ids[0] == 7


def test_shipped_machine_gets_a_new_address_and_a_second_node(tmp_path):
    former_host, first_host, second_host = create_hosts(3)
    former_name, security = f"{former_host}:9001", tmp_path / "security"
    run_snapknn("certificates", "--directory", security, "--host", f"{first_host},{second_host}")

    def secure_config(text, host, name=None):
        for setting in ("advertise-host", "tls-directory", "credentials-file"):
            text = text.replace(f"# {setting}", setting)
        if name:
            text = text.replace('# name = "host-a"', f'name = "{name}"')
        text = text.replace('["127.0.0.1', f'["{first_host}').replace("host-a.example.com", host)
        return text.replace("127.0.0.1", host).replace("/etc/snapknn/tls", f"{security}/hosts/{host}")

    def run_role(role, directory_host, host, name=None):
        return run_machines(
            tmp_path, [directory_host], lambda text, _: secure_config(text, host, name), [role]
        )

    def get_status(endpoint_host, *flags):
        result = run_snapknn("status", "--json", "--endpoint", f"{endpoint_host}:7001", *flags, check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {"problems": [], "nodes": []}

    with run_machines(tmp_path, [former_host], lambda text, _: text):
        wait_until(lambda: get_status(former_host)["nodes"], "the node answers")
        with snapknn.Client(f"{former_host}:7001") as client:
            client.write_atomically(
                item_ids=range(60), item_vectors=VECTORS, user_ids=[1], user_vectors=VECTORS[7]
            )
            client.take_snapshot()

    flags = ["--tls-ca-file", security / "ca.pem", "--password-file", security / "read.password"]
    with run_role("metadata", former_host, first_host), run_role("node", second_host, second_host):
        with run_role("node", former_host, first_host):
            wait_until(
                lambda: any(
                    f"--name {former_name}" in text for text in get_status(first_host, *flags)["problems"]
                ),
                "the status advises the former name",
            )
        with run_role("node", former_host, first_host, former_name):
            expected_states = {former_name: "live", f"{second_host}:9001": "live"}
            wait_until(
                lambda: (
                    {node["name"]: node["state"] for node in get_status(first_host, *flags)["nodes"]}
                    == expected_states
                ),
                "both nodes are live",
            )
            assert "--name" not in str(get_status(first_host, *flags)["problems"])
            password = (security / "read.password").read_text().strip()
            with snapknn.Client(
                f"{second_host}:7001", password=password, tls_ca_file=security / "ca.pem"
            ) as client:
                assert client.get_neighbors(1).item_ids[0] == 7


def test_secured_machines(tmp_path):
    hosts, security = create_hosts(3), tmp_path / "security"
    run_snapknn("certificates", "--directory", security, "--host", ",".join(hosts))

    def edit_config(text, host):
        for port in (7379, 7381):
            text = text.replace(f'["127.0.0.1:{port}"]', str([f"{other}:{port}" for other in hosts]))
        for name in ("tls-directory", "credentials-file", "failure-domain"):
            text = text.replace(f"# {name}", name)
        text = text.replace("nodes = 1", "nodes = 3").replace("rack-1", host).replace('"30s"', '"0"')
        return text.replace("/etc/snapknn/tls", f"{security}/hosts/{host}")

    def run_as(role, *arguments, check=True):
        flags = ["--tls-ca-file", security / "ca.pem", "--password-file", security / f"{role}.password"]
        return run_snapknn(*arguments, "--endpoint", f"{hosts[0]}:7001", *flags, check=check)

    def connect(password, **options):
        return snapknn.Client(f"{hosts[1]}:7001", password=password, **options)

    with run_machines(tmp_path, hosts, edit_config):
        wait_until(lambda: run_as("read", "status", check=False).returncode == 0, "status")
        command = ["status", "--endpoint", f"{hosts[0]}:7001", "--retry-timeout", 0]
        assert "--tls-ca-file" in run_snapknn(*command, check=False).stderr
        assert (
            "--password-file"
            in run_snapknn(*command, "--tls-ca-file", security / "ca.pem", check=False).stderr
        )
        path = save_array(tmp_path / "vectors.npy", VECTORS)
        assert "NOPERM" in run_as("read", "import", "--items", path, check=False).stderr
        run_as("write", "import", "--items", path, "--users", path, "--wait")
        assert "NOPERM" in run_as("write", "backup", "--directory", tmp_path / "backup", check=False).stderr
        run_as("admin", "backup", "--directory", tmp_path / "backup")

        password = (security / "read.password").read_text().strip()
        with connect(password, tls_ca_file=security / "ca.pem") as client:
            assert [client.get_neighbors(user_id).item_ids[0] for user_id in range(60)] == list(range(60))
            with pytest.raises(snapknn.AccessDeniedError):
                client.expire_items([1])
        for wrong_password in (None, "x" * 20):
            with pytest.raises(snapknn.AccessDeniedError):
                connect(wrong_password, tls_ca_file=security / "ca.pem").get_neighbors(0)
        for options in ({}, {"use_tls": True}):  # No TLS, and the system's authorities.
            with pytest.raises(snapknn.UnavailableError):
                connect(password, **options)
