"""The default name of a node follows its peer address, so a new address makes it another node."""

import json

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.metadata.members import create_hosts
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn
from tests.tools.test_deployment import run_machines


@expect_failure("the data directory does not record the node's name", is_deterministic=False)
def test_only_node_serves_again_with_another_peer_port(tmp_path):
    (host,) = create_hosts(1)

    def get_status_if_settled():
        """Returns the status once the node is live, or has been told to take its former name."""
        result = run_snapknn("status", "--json", "--endpoint", f"{host}:7001", check=False)
        status = json.loads(result.stdout) if result.returncode == 0 else {"problems": [], "nodes": []}
        states = {node["name"]: node["state"] for node in status["nodes"]}
        is_settled = "--name" in str(status["problems"]) or list(states.values()) == ["live"]
        return status if is_settled else None

    for port in (9001, 9002):
        with run_machines(tmp_path, [host], lambda text, _, port=port: text.replace(":9001", f":{port}")):
            status = wait_until(get_status_if_settled, "the node has joined or is refused")
    check_promise("--name" not in str(status["problems"]), status["problems"])
