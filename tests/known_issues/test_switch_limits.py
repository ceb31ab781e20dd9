"""Cases that `snapknn switch` and the clusters do not notice or end."""

import json
import socket

import pytest
import redis

import snapknn
from tests.known_issues.expected_failure import check_promise, check_promise_within, expect_failure
from tests.tools.test_switch_safety import (
    get_read_only_address,
    imitate_switch_of_release_0_7,
    run_switch,
    start_loaded_cluster,  # noqa: F401
)


@pytest.fixture
def start_side(start_loaded_cluster):  # noqa: F811
    return start_loaded_cluster


def get_redirect_endpoint(cluster):
    with pytest.raises(redis.ResponseError, match=r"\d+ 127\.0\.0\.1:\d+$") as error:
        cluster.connect().execute("GET", 0)
    return str(error.value).split()[-1]


@expect_failure("an upsert before the first offset looks like the initial load", is_deterministic=True)
def test_an_upsert_before_the_first_offset_survives_the_switch(start_side):
    source, target = start_side(source=None), start_side()
    with snapknn.Client(source.endpoints) as old, snapknn.Client(target.endpoints) as new:
        old.upsert_items([4], [[0]])
        old.wait_until_visible(old.write_atomically(source=("log", 0, 1)))
        is_refused = run_switch(source, target, check=False).returncode != 0
        item_ids = new.get_neighbors(0).item_ids.tolist()
    check_promise(is_refused or 4 in item_ids, item_ids)


@expect_failure("a MOVED that no switch of this release stored names the main ports", is_deterministic=True)
def test_a_redirection_of_release_0_7_names_no_writable_port(start_side):
    source, target = start_side(), start_side()
    imitate_switch_of_release_0_7(source, target)
    endpoint = get_redirect_endpoint(source)
    check_promise(endpoint not in target.endpoints, endpoint)


@expect_failure("a node that failed to bind its read-only port stays a destination", is_deterministic=True)
def test_no_redirection_names_a_port_of_another_process(start_side):
    source, target = start_side(), start_side()
    run_switch(source, target)
    address = get_read_only_address(target.endpoints[0])
    target.kill()
    with socket.create_server(address):
        target.start()
        check_promise_within(
            5, lambda: get_redirect_endpoint(source) != "{}:{}".format(*address), "the destination changes"
        )


@expect_failure("only the source knows the outcome of a switch", is_deterministic=True)
def test_a_target_that_cannot_reach_its_source_ends_an_abandoned_switch(start_side):
    client = start_side().connect()
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        source = {"cluster_id": "1", "endpoints": ["{}:{}".format(*closed_port.getsockname())]}
        step = {"action": "PREPARE", "switch_id": "switch", "source": source}
        client.execute("KNN.ADMIN", "SWITCH", json.dumps(step))
        check_promise_within(
            12, lambda: client.get_status()["switch_state"]["phase"] == "IDLE", "the switch has ended"
        )
