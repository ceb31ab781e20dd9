"""`snapknn certificates` on a directory whose passwords have been rotated."""

import pytest

from tests.support.cluster import run_snapknn

NEW_CREDENTIALS = "admin 0123456789abcdef0123\n"


def generate_certificates(directory, hosts, check=True):
    return run_snapknn("certificates", "--directory", directory, "--host", hosts, check=check)


def read_files(directory, *patterns):
    paths = [path for pattern in patterns for path in directory.rglob(pattern) if path.is_file()]
    return {path: path.read_bytes() for path in paths}


@pytest.mark.parametrize("rotated_path", ["credentials", "hosts/a/credentials"])
def test_renewal_changes_no_password(tmp_path, rotated_path):
    generate_certificates(tmp_path, "a,b")
    (tmp_path / rotated_path).write_text(NEW_CREDENTIALS)
    secrets, certificates = (
        read_files(tmp_path, "credentials", "*.password"),
        read_files(tmp_path, "node.pem"),
    )
    result = generate_certificates(tmp_path, "a,b")
    assert read_files(tmp_path, "credentials", "*.password") == secrets
    assert all(path.read_bytes() != certificate for path, certificate in certificates.items())
    assert "Copy only node.pem and node-key.pem" in result.stdout
    assert "have different passwords" in result.stderr


def test_new_host_gets_no_retired_password(tmp_path):
    generate_certificates(tmp_path, "a")
    (tmp_path / "hosts/a/credentials").write_text(NEW_CREDENTIALS)
    files = read_files(tmp_path, "*")
    assert "--host b is new" in generate_certificates(tmp_path, "a,b", check=False).stderr
    assert read_files(tmp_path, "*") == files
    (tmp_path / "credentials").write_text("# Rotated.\n" + NEW_CREDENTIALS)
    generate_certificates(tmp_path, "b")
    assert (tmp_path / "hosts/b/credentials").read_text().endswith(NEW_CREDENTIALS)


@pytest.mark.parametrize("deleted_paths", [["credentials"], ["credentials", "hosts/a/credentials"]])
def test_missing_credentials_file_changes_no_password(tmp_path, deleted_paths):
    generate_certificates(tmp_path, "a")
    credentials, passwords = (tmp_path / "credentials").read_text(), read_files(tmp_path, "*.password")
    for path in deleted_paths:
        (tmp_path / path).unlink()
    generate_certificates(tmp_path, "a,b")
    assert read_files(tmp_path, "*.password") == passwords
    assert {(tmp_path / f"hosts/{host}/credentials").read_text() for host in "ab"} == {credentials}
