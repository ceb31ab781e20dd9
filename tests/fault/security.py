"""TLS and passwords for the fault tests, from the output directory of `snapknn certificates`."""

import ssl
from dataclasses import dataclass
from pathlib import Path

from tests.support.client import Client


@dataclass(frozen=True)
class Security:
    """Without a `directory`, every connection is unencrypted and needs no password."""

    directory: Path | None

    def create_client(self, endpoint: str, timeout_s: float) -> Client:
        if not self.directory:
            return Client(endpoint, timeout_s)
        password = (self.directory / "admin.password").read_text().strip()
        return Client(endpoint, timeout_s, tls_ca_file=self.directory / "ca.pem", password=password)

    def build_flags(self, role: str, address: str) -> list[object]:
        """Returns the flags for the subcommand `role` on the host at `address`."""
        if not self.directory:
            return ["--insecure"]
        flags: list[object] = ["--tls-directory", self.directory / "hosts" / address]
        return [*flags, "--credentials-file", self.directory / "credentials"] if role == "node" else flags

    def create_peer_context(self, address: str) -> ssl.SSLContext | None:
        """Returns a context that authenticates as the host at `address`."""
        if not self.directory:
            return None
        host_directory = self.directory / "hosts" / address
        context = ssl.create_default_context(cafile=host_directory / "ca.pem")
        context.load_cert_chain(host_directory / "node.pem", host_directory / "node-key.pem")
        return context
