"""A failed search does not reveal a cut link. Between rounds, nothing else uses most links.

Above 64 nodes, even the rounds leave about a fifth of the links unused.
"""

import pytest
import redis

import snapknn
from tests.fault import testbed
from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts
from tests.support.client import CONNECTION_ERRORS, Client, wait_until


def try_search(node):
    client = Client(f"{node.address}:{testbed.NODE_PORT}", timeout_s=30)
    try:
        return client.execute("KNN.SEARCH", "USER", 1)
    except (redis.ResponseError, *CONNECTION_ERRORS):
        return None
    finally:
        client.close()


@pytest.mark.slow
@expect_failure("a failed call of a search is not reported", is_deterministic=False)
@run_in_namespaces
def test_cut_link_ends_in_a_quarantine_or_in_working_searches(tmp_path):
    bed = create_testbed(tmp_path, member_count=1)
    start_hosts(bed)
    with snapknn.Client(bed.endpoints) as client:
        TopicGenerator(2).load_rows(client, item_count=20_000, user_count=100)
    bed.wait_until_healthy()
    coordinator = bed.find_coordinator()
    ends = [node for node in bed.nodes if node != coordinator][:2]
    wait_until(lambda: all(map(try_search, ends)), "both nodes answer searches")
    first, second = (node.address for node in ends)
    bed.network.impair_links([(first, second), (second, first)])

    def is_handled():
        status = bed.wait_for_status(bool, "a node returns the status")
        live_names = {node["name"] for node in status["nodes"] if node["state"] == "live"}
        return all(try_search(node) for node in ends if node.name in live_names)

    check_promise_within(40, is_handled, "each live end of the cut link answers searches")
