"""The timeout of an attempt also ends an upload that advances, and the retry has the same size."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.cluster import run_snapknn
from tests.support.tcp_proxy import start_tcp_proxy
from tests.tools.rows import generate_vectors, save_array


@expect_failure("--request-timeout includes the upload", is_deterministic=True)
def test_import_over_a_slow_uplink(start_cluster, tmp_path):
    """The timeouts are a 15th of the defaults. The upload of a batch takes 20 times --request-timeout."""
    (endpoint,) = start_cluster(node_count=1, dimension=64).endpoints
    path = save_array(tmp_path / "items.npy", generate_vectors(20_000, dimension=64))
    with start_tcp_proxy(endpoint, bytes_per_second=100_000) as proxy:
        flags = [
            f"--endpoint=127.0.0.1:{proxy.server_address[1]}",
            "--request-timeout=2s",
            "--retry-timeout=8s",
        ]
        result = run_snapknn("import", "--items", path, *flags, check=False)
        proxy.shutdown()
    check_promise(result.returncode == 0, result.stderr)
