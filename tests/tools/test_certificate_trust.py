"""A client sends its password only to a node whose certificate comes from the authority that it was given."""

import json
import os
import pickle
import socket
import ssl
import subprocess
import sys

import pytest

import snapknn
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY, run_snapknn


@pytest.fixture(scope="module")
def secured_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, flags=["--secure"])


@pytest.fixture
def ca_file(secured_cluster, monkeypatch):
    """Returns the cluster's authority, which is also in the system's store for the test's processes."""
    security = secured_cluster.directory / "security"
    monkeypatch.setenv("SSL_CERT_FILE", str(security / "ca.pem"))
    monkeypatch.setenv("SNAPKNN_PASSWORD", (security / "write.password").read_text())
    return security / "ca.pem"


@pytest.fixture
def other_ca_file(tmp_path):
    run_snapknn("certificates", "--directory", tmp_path / "other", "--host", "127.0.0.1")
    return tmp_path / "other/ca.pem"


def test_python_client_trusts_only_tls_ca_file(secured_cluster, ca_file, other_ca_file):
    for options in ({"tls_ca_file": ca_file}, {"use_tls": True}):
        with snapknn.Client(secured_cluster.endpoints, **options) as client:
            assert client.get_status()["k"] == secured_cluster.k
    for use_tls in (False, True):
        with pytest.raises(snapknn.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            snapknn.Client(secured_cluster.endpoints, tls_ca_file=other_ca_file, use_tls=use_tls)


def test_pickled_client_keeps_the_authority_of_the_variable(
    secured_cluster, ca_file, other_ca_file, monkeypatch
):
    monkeypatch.setenv("SNAPKNN_TLS_CA_FILE", str(ca_file))
    with snapknn.Client(secured_cluster.endpoints) as client:
        data = pickle.dumps(client)
    monkeypatch.delenv("SNAPKNN_TLS_CA_FILE")
    with pickle.loads(data) as client:
        assert client.get_status()["k"] == secured_cluster.k
    monkeypatch.setenv("SNAPKNN_TLS_CA_FILE", str(other_ca_file))
    with pytest.raises(snapknn.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        pickle.loads(data)


def test_python_client_reads_the_authority_variable(secured_cluster, ca_file, other_ca_file, monkeypatch):
    """It reads $SNAPKNN_PASSWORD, which it would otherwise send unencrypted."""
    monkeypatch.setenv("SNAPKNN_TLS_CA_FILE", str(ca_file))
    snapknn.Client(secured_cluster.endpoints).close()
    monkeypatch.setenv("SNAPKNN_TLS_CA_FILE", str(other_ca_file))
    with pytest.raises(snapknn.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        snapknn.Client(secured_cluster.endpoints)
    snapknn.Client(secured_cluster.endpoints, use_tls=True).close()
    monkeypatch.delenv("SNAPKNN_PASSWORD")
    with snapknn.start_local_cluster(node_count=1, binary=BINARY) as client:
        assert client.get_offset("events") == 0


def test_python_client_checks_the_host_name(secured_cluster, ca_file):
    endpoint = secured_cluster.endpoints[0].replace("127.0.0.1", "127.1")  # The certificate lacks this form.
    with pytest.raises(snapknn.UnavailableError, match="mismatch"):
        snapknn.Client(endpoint, tls_ca_file=ca_file)


@pytest.mark.parametrize("text", ["", "no certificate"])
def test_tls_ca_file_without_a_certificate_is_refused(secured_cluster, ca_file, tmp_path, text):
    (tmp_path / "ca.pem").write_text(text)
    with pytest.raises(snapknn.InvalidError, match=r"ca\.pem', which has no readable PEM certificate"):
        snapknn.Client(secured_cluster.endpoints, tls_ca_file=tmp_path / "ca.pem")


def test_tools_trust_only_tls_ca_file(secured_cluster, ca_file, other_ca_file):
    command = ["status", "--endpoint", secured_cluster.endpoints[0], "--tls-ca-file"]
    run_snapknn(*command, ca_file)
    assert "is not trusted" in run_snapknn(*command, other_ca_file, check=False).stderr
    # An unset shell variable must not turn TLS off.
    assert "the path is empty" in run_snapknn(*command, "", "--retry-timeout", 0, check=False).stderr


def test_kafka_example_trusts_only_tls_ca_file(secured_cluster, ca_file, other_ca_file):
    pytest.importorskip("confluent_kafka")

    def run_feed(*flags, **variables):
        example = REPOSITORY_DIRECTORY / "examples/kafka_feed.py"
        command = [sys.executable, example, *flags, secured_cluster.endpoints[0], "feed", "7", "1"]
        variables["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "clients/python/src")
        return subprocess.run(
            command, env=os.environ | variables, cwd=other_ca_file.parent, capture_output=True, text=True
        )

    assert run_feed(SNAPKNN_TLS_CA_FILE=str(ca_file)).returncode == 0
    assert run_feed("--tls-ca-file", ca_file).returncode == 0
    assert "CERTIFICATE_VERIFY_FAILED" in run_feed("--tls-ca-file", other_ca_file).stderr


def issue_certificate(directory, name, issuer=None, is_authority=True):
    """Writes NAME-key.pem and NAME.pem, and returns the certificate."""
    command = "openssl req -new -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    command += f" -subj /CN={name} -keyout {name}-key.pem -out {name}.pem"
    if issuer:
        command += f" -CA {issuer}.pem -CAkey {issuer}-key.pem"
    if is_authority:
        command += " -addext basicConstraints=critical,CA:TRUE -addext keyUsage=critical,keyCertSign"
    else:
        command += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=directory, check=True)
    return (directory / f"{name}.pem").read_text()


def test_intermediate_authority_is_a_trust_anchor_that_excludes_its_siblings(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(node_count=2, flags=["--secure"])
    cluster.kill()
    issue_certificate(tmp_path, "root")
    authorities = {name: issue_certificate(tmp_path, name, "root") for name in ("next", "own", "sibling")}
    (host_directory,) = (cluster.directory / "security/hosts").iterdir()
    ca_file = cluster.directory / "security/ca.pem"
    for path in (ca_file, host_directory / "ca.pem"):
        path.write_text(authorities["next"] + authorities["own"])
    (host_directory / "node.pem").write_text(issue_certificate(tmp_path, "node", "own", is_authority=False))
    (host_directory / "node-key.pem").write_text((tmp_path / "node-key.pem").read_text())
    cluster.start()

    monkeypatch.setenv("SNAPKNN_PASSWORD", (cluster.directory / "security/write.password").read_text())
    command = ["status", "--endpoint", cluster.endpoints[0], "--tls-ca-file"]
    run_snapknn(*command, ca_file)
    assert "is not trusted" in run_snapknn(*command, tmp_path / "sibling.pem", check=False).stderr
    with snapknn.Client(cluster.endpoints, tls_ca_file=ca_file) as client:
        assert client.take_snapshot().snapshot == 1
    with pytest.raises(snapknn.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        snapknn.Client(cluster.endpoints, tls_ca_file=tmp_path / "sibling.pem")

    chain = issue_certificate(tmp_path, "foreign", "sibling", is_authority=False) + authorities["sibling"]
    (tmp_path / "chain.pem").write_text(chain + (tmp_path / "root.pem").read_text())
    context = ssl.create_default_context(cafile=ca_file)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # Version 1.3 reports the refusal after the handshake.
    context.load_cert_chain(tmp_path / "chain.pem", tmp_path / "foreign-key.pem")
    for process in json.loads((cluster.directory / "cluster.json").read_text())["processes"]:
        host, port = process["peer_endpoint"].split(":")
        with socket.create_connection((host, port)) as connection, pytest.raises(ssl.SSLError, match="ALERT"):
            context.wrap_socket(connection, server_hostname=host)
