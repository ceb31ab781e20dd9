"""etcd connects only to a member whose certificate covers its advertised host."""

import contextlib

import pytest

from tests.metadata.members import create_hosts, create_supervised_member
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn


@contextlib.contextmanager
def run_tls_members(directory, hosts, certificate_hosts):
    run_snapknn("certificates", "--directory", directory / "security", "--host", ",".join(certificate_hosts))
    with contextlib.ExitStack() as stack:
        members = [create_supervised_member(directory, host, hosts) for host in hosts]
        for member, certificate_host in zip(members, certificate_hosts, strict=True):
            member.command.insert(2, f"--tls-directory={directory}/security/hosts/{certificate_host}")
            member.start()
            stack.callback(member.replace_disk, None)
            stack.callback(member.kill)
        yield members


def wait_until_serving(member):
    wait_until(lambda: "serving as voter" in member.log_file.read_text(), f"{member.host} serves")


def test_member_refuses_the_certificate_of_another_host(tmp_path):
    hosts = create_hosts(3)
    with run_tls_members(tmp_path, hosts, [*hosts[:2], "other"]) as members:
        assert f"other/node.pem is not valid for {hosts[2]}" in members[2].wait_for_refusal()
        assert not members[2].data_directory.exists()


@pytest.mark.parametrize("member_count", [1, 3])
def test_usable_certificates_are_accepted(tmp_path, member_count):
    """No etcd connects to a single member, so any host name works there."""
    hosts = create_hosts(member_count)
    with run_tls_members(tmp_path, hosts, ["other"] if member_count == 1 else hosts) as members:
        for member in members:
            wait_until_serving(member)
