"""One network namespace per host, routed through the namespace of the test, which reaches them all."""

import os
import subprocess
from collections.abc import Iterable
from pathlib import Path

# The new PID namespace ends every process of a scenario, and frees its mounts, when the first one exits.
UNSHARE_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *(["--map-root-user"] if os.geteuid() != 0 else []),
]

_RULES = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  set blocked { type ipv4_addr . inet_service; }
  set refused { type ipv4_addr . inet_service; }
  chain forward {
    type filter hook forward priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr . ip daddr @lossy numgen random mod 100 < 20 drop
    ip daddr . tcp dport @blocked drop
    ip daddr . tcp dport @refused reject with tcp reset
  }
}
"""


def run_command(*command: object, script: str | None = None) -> None:
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run(list(map(str, command)), input=script, text=True, check=True, env=environment)


class Network:
    def __init__(self, directory: Path) -> None:
        if os.getpid() != 1:
            raise RuntimeError(f"a Network may only be created under `{' '.join(UNSHARE_COMMAND)}`")
        self._directory = directory
        self._host_count = 0
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_command("ip", "link", "set", "lo", "up")
        run_command("nft", "--file", "-", script=_RULES)

    def add_host(self) -> tuple[str, list[str]]:
        """Returns the host's address, and the prefix of a command that runs on it."""
        self._host_count += 1
        subnet, link = f"10.200.{self._host_count}", f"host{self._host_count}"
        namespace = self._directory / f"{link}.net"
        namespace.touch()
        run_command("unshare", f"--net={namespace}", "true")
        prefix = ["nsenter", f"--net={namespace}"]
        router_script = f"""link add name {link} type veth peer name eth0 netns {namespace}
            address add {subnet}.1/24 dev {link}
            link set {link} up"""
        host_script = f"""link set lo up
            address add {subnet}.2/24 dev eth0
            link set eth0 up
            route add default via {subnet}.1"""
        run_command("ip", "-batch", "-", script=router_script)
        run_command(*prefix, "ip", "-batch", "-", script=host_script)
        return f"{subnet}.2", prefix

    def impair_links(self, links: Iterable[tuple[str, str]], kind: str = "cut") -> None:
        """Drops all packets (`kind` "cut") or a fifth of them ("lossy") on each (source, destination)."""
        elements = ", ".join(f"{source} . {destination}" for source, destination in links)
        run_command("nft", f"add element ip faults {kind} {{ {elements} }}")

    def close_port(self, address: str, port: int, kind: str) -> None:
        """Drops (`kind` "blocked") or resets ("refused") the other hosts' connections to one listener."""
        run_command("nft", f"add element ip faults {kind} {{ {address} . {port} }}")

    def heal_links(self) -> None:
        kinds = ("cut", "lossy", "blocked", "refused")
        run_command("nft", "; ".join(f"flush set ip faults {kind}" for kind in kinds))
