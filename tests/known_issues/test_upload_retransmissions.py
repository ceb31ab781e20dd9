"""A small node shrinks an upload's receive buffer below the window that it has advertised."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_memory_capacity import SMALL_LIMIT_MB

CLIENT_COUNT, CONNECTION_COUNT, PAYLOAD_BYTES = 8, 80, 4 << 20
TCP_INFO_LAYOUT = struct.Struct("100xI")  # tcpi_total_retrans in struct tcp_info.


def count_retransmissions(endpoint):
    request = b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (PAYLOAD_BYTES, bytes(PAYLOAD_BYTES))
    with (
        socket.create_connection(endpoint.split(":"), 120) as connection,
        connection.makefile("rb") as reader,
    ):
        for _ in range(3):
            connection.sendall(request)
            if reader.readline().startswith(b"$"):
                reader.read(PAYLOAD_BYTES + 2)
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_LAYOUT.size)
    return TCP_INFO_LAYOUT.unpack(info)[0]


@pytest.mark.slow
@expect_failure("the kernel drops packets beyond the shrunk buffer", is_deterministic=False)
def test_uploads_over_loopback_lose_no_packets(start_limited_cluster):
    cluster, _ = start_limited_cluster(SMALL_LIMIT_MB, node_count=1)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        packet_count = sum(executor.map(count_retransmissions, cluster.endpoints * CONNECTION_COUNT))
    # A delayed acknowledgment may cause a retransmission without a loss.
    check_promise(packet_count <= CONNECTION_COUNT, f"{packet_count} packets were retransmitted")
