"""Passwords, TLS, the loopback rule, and requests from web pages."""

import base64
import contextlib
import http.client
import json
import socket
import ssl
import subprocess

import psutil
import pytest
import redis

from tests.server.http_client import connect_http
from tests.support.client import Client
from tests.support.cluster import BINARY, list_group_members, run_snapknn
from tests.tools.test_switch_safety import get_read_only_address

ROLES = ("read", "write", "admin")


@pytest.fixture(scope="module")
def secure_cluster(start_module_cluster):
    return start_module_cluster(node_count=2, flags=["--secure"])


def find_file(cluster, name):
    return min(cluster.directory.rglob(name), key=lambda path: len(path.parts))


def read_password(cluster, role):
    return find_file(cluster, f"{role}.password").read_text().strip()


def create_tls_context(cluster):
    return ssl.create_default_context(cafile=find_file(cluster, "ca.pem"))


@pytest.mark.parametrize(
    ("role", "expected"),
    [
        (None, "NOAUTH NOAUTH NOAUTH"),
        ("read", "OK NOPERM NOPERM"),
        ("write", "OK OK NOPERM"),
        ("admin", "OK OK OK"),
    ],
)
def test_resp_roles(secure_cluster, role, expected):
    host, port = secure_cluster.endpoints[0].split(":")
    password = role and read_password(secure_cluster, role)
    authority = str(find_file(secure_cluster, "ca.pem"))

    def get_outcome(command):
        try:
            client.execute_command(*command.split())
        except redis.AuthenticationError:
            return "NOAUTH"
        except redis.exceptions.NoPermissionError:
            return "NOPERM"
        return "OK"

    with redis.Redis(host, int(port), password=password, ssl=True, ssl_ca_certs=authority) as client:
        commands = ["KNN.GET USERS 1", "KNN.WRITE FORMAT TEXT EXPIRE 1", "KNN.ADMIN ADVANCE POSITION 1"]
        assert " ".join(map(get_outcome, commands)) == expected


def test_http_roles(secure_cluster):
    read, write, _ = (read_password(secure_cluster, role) for role in ROLES)
    basic = base64.b64encode(f"anyone:\ufeff{write}\r\n".encode()).decode()
    expected_statuses = {
        "": [401, 401],
        "Bearer wrong": [401, 401],
        f"Bearer {read}": [200, 403],
        f"Basic {basic}": [200, 200],
    }
    for authorization, expected in expected_statuses.items():
        options = {
            "tls_context": create_tls_context(secure_cluster),
            "headers": {"Authorization": authorization},
        }
        with connect_http(secure_cluster, **options) as client:
            lookup = client.send_request("POST", "/v1/lookup", {"users": [1]})
            expiry = client.send_request("POST", "/v1/write", {"expire": [1]})
            assert [lookup.status, expiry.status] == expected


def test_metrics_give_the_expiry_of_the_certificates(secure_cluster):
    context = create_tls_context(secure_cluster)
    headers = {"Authorization": f"Bearer {read_password(secure_cluster, 'read')}"}
    with connect_http(secure_cluster, tls_context=context, headers=headers) as client:
        metrics = client.get_metrics()
        certificates = {"node.pem": client.connection.sock.getpeercert(), "ca.pem": context.get_ca_certs()[0]}
    for name, certificate in certificates.items():
        expiry_time = metrics[f'snapknn_certificate_expiry_timestamp_seconds{{file="{name}"}}']
        assert expiry_time == ssl.cert_time_to_seconds(certificate["notAfter"])


def test_only_health_checks_are_open(secure_cluster):
    with connect_http(secure_cluster, tls_context=create_tls_context(secure_cluster)) as client:
        headers = {"Authorization": f"Bearer {read_password(secure_cluster, 'read')}"}
        paths = client.send_request("GET", "/openapi.json", headers=headers).parse_json()["paths"]
        open_paths = [
            path
            for path, operations in paths.items()
            for method in operations
            if client.send_request(method.upper(), path).status != 401
        ]
    assert open_paths == ["/healthz", "/livez", "/readyz"]
    with connect_http(secure_cluster) as client, pytest.raises((OSError, http.client.HTTPException)):
        client.send_request("GET", "/healthz")


def test_read_only_port_needs_a_password_and_takes_no_write(start_cluster):
    cluster = start_cluster(node_count=1, dimension=1, flags=["--secure"])
    directory = cluster.directory / "security"
    options = {"tls_ca_file": directory / "ca.pem", "password": read_password(cluster, "admin")}
    with contextlib.closing(Client(cluster.endpoints[0], **options)) as client:
        status = client.get_status()
        step = {"action": "PREPARE", "switch_id": "switch", "keeps_reads": True}
        client.execute("KNN.ADMIN", "SWITCH", json.dumps(step))
        client.execute("KNN.SWITCH", "PORT", status["cluster_id"])
    endpoint = "{}:{}".format(*get_read_only_address(cluster.endpoints[0]))
    for password, command, error in (
        (None, ["KNN.GET", "USERS", 1], "Authentication required"),
        ((directory / "admin.password").read_text().strip(), ["KNN.SNAPSHOT"], "read-only port"),
    ):
        client = Client(endpoint, tls_ca_file=directory / "ca.pem", password=password)
        with contextlib.closing(client), pytest.raises(redis.RedisError, match=error):
            client.execute(*command)


def test_peer_and_metadata_ports_need_a_certificate(secure_cluster):
    client_endpoints = {
        endpoint
        for node in secure_cluster.list_processes("node")
        for endpoint in (node.endpoint, node.http_endpoint)
    }
    addresses = [
        connection.laddr
        for process in secure_cluster.list_processes()
        for member in list_group_members(process.pid)
        for connection in member.connections()
        if connection.status == psutil.CONN_LISTEN
        and "{}:{}".format(*connection.laddr) not in client_endpoints
    ]
    assert len(addresses) >= 2 + 3 * 3
    for address in addresses:
        # A node sends its hello unasked, and the metadata processes answer HTTP.
        received = b""
        with (
            socket.create_connection(address, timeout=60) as connection,
            contextlib.suppress(ssl.SSLError, ConnectionError),
            create_tls_context(secure_cluster).wrap_socket(connection, server_hostname=address[0]) as stream,
        ):
            stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            received = stream.recv(100)
        assert received == b"", address


def test_no_password_in_logs_arguments_or_world_readable_files(secure_cluster):
    texts = [
        path.read_bytes()
        for path in secure_cluster.directory.rglob("*")
        if path.is_file() and (path.suffix == ".log" or path.stat().st_mode & 0o004)
    ]
    for process in secure_cluster.list_processes():
        texts += [json.dumps(member.cmdline()).encode() for member in list_group_members(process.pid)]
    secrets = [b"PRIVATE KEY", *(read_password(secure_cluster, role).encode() for role in ROLES)]
    assert not any(secret in text for secret in secrets for text in texts)


def run_refused_node(directory, *flags):
    """Returns the error of a node that must exit before it opens a socket."""
    with socket.create_server(("127.0.0.1", 0)) as metadata:
        endpoint = "{}:{}".format(*metadata.getsockname())
        arguments = ["--data-directory", directory / "data", "--metadata", endpoint, "--nodes", 1]
        result = run_snapknn("node", *arguments, *flags, check=False, timeout_s=60)
    assert result.returncode != 0
    return result.stderr


@pytest.mark.parametrize("flag", ["--listen", "--http-listen", "--peer-listen"])
def test_listener_beyond_loopback_needs_tls(tmp_path, flag):
    # No interface has this documentation address, so even a broken check could not listen on it.
    error = run_refused_node(tmp_path, flag, "192.0.2.1:1")
    assert f"{flag} is 192.0.2.1:1" in error and "--tls-directory" in error


def test_world_readable_credentials_are_refused(tmp_path):
    path = tmp_path / "credentials"
    path.write_text("admin 0123456789abcdef\n")
    path.chmod(0o644)
    assert "chmod o=" in run_refused_node(tmp_path, "--credentials-file", path)


def test_secret_on_a_read_only_tmpfs_may_have_mode_644(tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
    if subprocess.run([*unshare, 'mount -t tmpfs none "$0"', tmp_path], check=False).returncode != 0:
        pytest.skip("needs a mount namespace")
    script = """
        mount -t tmpfs none "$1"; echo invalid > "$1/secret"; chmod 644 "$1/secret"; mount -o remount,ro "$1"
        exec "$0" node --data-directory "$1" --metadata "$2" --nodes 1 --credentials-file "$1/secret"
    """
    with socket.create_server(("127.0.0.1", 0)) as metadata:
        command = [*unshare, script, BINARY, tmp_path, "{}:{}".format(*metadata.getsockname())]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert "line 1 of the credentials file" in result.stderr


@pytest.fixture(scope="module")
def open_cluster(start_module_cluster):
    return start_module_cluster(node_count=1)


def test_web_page_cannot_write_to_an_open_node(open_cluster):
    with connect_http(open_cluster) as client:
        # A form or a no-cors fetch; a preflight; a page whose own name resolves to loopback.
        assert (
            client.send_request("POST", "/v1/snapshots", b"{}", {"Content-Type": "text/plain"}).status == 415
        )
        assert "Access-Control-Allow-Origin" not in client.send_request("OPTIONS", "/v1/snapshots").headers
        assert client.send_request("POST", "/v1/snapshots", {}, {"Host": "example.test:8001"}).status == 403
        # Beyond loopback, the Host header of a page's request is indistinguishable from a service's name.
        for path in ("/v1/write", "/v1/snapshots", "/v1/settings"):
            assert client.send_request("POST", path, {}, {"Origin": "http://example.test"}).status == 403
        assert client.get_json("/v1/snapshots/latest")["snapshot"] == 0


@pytest.mark.parametrize(
    "prefix",
    [
        pytest.param(b"POST / HTTP/1.1\r\nHost: localhost\r\n", id="post"),
        pytest.param(b"MULTI / HTTP/1.1\r\nHost: example.test\r\n\r\nDISCARD", id="custom_method"),
        pytest.param(b"\x16\x03\x01\x02\x00\x01", id="tls"),
        pytest.param(b"\x00\x03\x00\x20\x21\x12\xa4\x42", id="stun"),
    ],
)
def test_no_port_runs_a_command_inside_a_browser_protocol(open_cluster, prefix):
    node = psutil.Process(open_cluster.list_processes("node")[0].pid)
    addresses = [entry.laddr for entry in node.connections() if entry.status == psutil.CONN_LISTEN]
    assert len(addresses) == 3
    for address in addresses:
        with socket.create_connection(address, timeout=60) as connection:
            connection.sendall(prefix + b"\r\nKNN.SNAPSHOT\r\n\r\n")
            connection.shutdown(socket.SHUT_WR)
            connection.makefile("rb").read()
    assert open_cluster.connect().get_record()["snapshot"] == 0
