"""Client connections that stay counted or stall."""

import socket

from tests.known_issues.expected_failure import KnownIssueError, check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator


@expect_failure("the end of input does not cancel a wait", is_deterministic=True)
def test_connections_that_close_during_a_wait_are_released(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=1)
    position = client.expire_items([1])
    for _ in range(100):
        with socket.create_connection(cluster.endpoints[0].split(":")) as connection:
            connection.sendall(b"PING\r\n")
            assert connection.recv(100) == b"+PONG\r\n"
            connection.sendall(b"KNN.INFO POSITION %d\r\n" % position)
    observer = cluster.connect()

    def count_connections():
        return int(observer.execute("INFO").partition(b"connected_clients:")[2].split()[0])

    check_promise_within(5, lambda: count_connections() < 50, "the connections are released")


@expect_failure("a connection stops reading at 3/4 of the buffer limit", is_deterministic=False)
def test_pipeline_of_the_documented_size_is_accepted_before_any_reply_is_read(start_limited_cluster):
    cluster, client = start_limited_cluster(500, node_count=1)
    TopicGenerator(cluster.dimension).load_rows(client, 10, 1000)
    request = f"KNN.GET USERS {' '.join(map(str, range(1000)))}\r\n".encode()
    with socket.create_connection(cluster.endpoints[0].split(":"), timeout=10) as connection:
        for sent_bytes in range(0, 60_000_000, len(request)):
            try:
                connection.sendall(request)
            except TimeoutError:
                raise KnownIssueError(f"the node has stopped reading after {sent_bytes} bytes") from None
