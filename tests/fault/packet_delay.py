"""Delays packets in user space, through a TUN device of the router, since not every kernel has netem."""

import contextlib
import fcntl
import os
import select
import struct
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

from tests.fault.network import run_command

DEVICE_NAME, ROUTING_TABLE = "delay", 100
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000  # From linux/if_tun.h.


def _forward_packets(descriptor: int, delay_s: float, stop_event: threading.Event) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while not stop_event.is_set():
        if select.select([descriptor], [], [], 0.001)[0]:
            packets.append((time.monotonic() + delay_s, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


@contextlib.contextmanager
def delay_packets(addresses: list[str], delay_s: float) -> Iterator[None]:
    """Delays what the hosts with `addresses` send to other hosts. Drops the queued packets at its end."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    for name in ("all", DEVICE_NAME):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    rules = [f"priority 1 iif {DEVICE_NAME} table main"]
    rules += [f"priority 2 from {address} table {ROUTING_TABLE}" for address in addresses]
    commands = [f"link set {DEVICE_NAME} up", f"route add default dev {DEVICE_NAME} table {ROUTING_TABLE}"]
    run_command("ip", "-batch", "-", script="\n".join(commands + [f"rule add {rule}" for rule in rules]))
    stop_event = threading.Event()
    thread = threading.Thread(target=_forward_packets, args=(descriptor, delay_s, stop_event), daemon=True)
    thread.start()
    yield
    run_command("ip", "-batch", "-", script="\n".join(f"rule delete {rule}" for rule in rules))
    stop_event.set()
    thread.join()
    os.close(descriptor)
