"""Only a primary that is cut off redirects a Redis Cluster client."""

from tests.clients.test_cluster_commands import (
    USER_IDS,
    parse_routing_table,
    read_slot_owners,
    start_loaded_cluster,
)
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.client import wait_until


@expect_failure("a redirection by the backup would loop when all nodes are cut off", is_deterministic=True)
def test_a_backup_that_is_cut_off_names_the_primary(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "--failure-timeout=1s")
    client, (endpoint, *_) = cluster.connect(), cluster.endpoints
    table = parse_routing_table(client.execute("KNN.NODES", "WITHHASH"), cluster.endpoints)
    cluster.kill(process for process in cluster.list_processes() if process.endpoint != endpoint)
    wait_until(lambda: endpoint not in read_slot_owners(client), "the node names only other nodes")
    user_id = next(user_id for user_id in USER_IDS if table.get_owners(user_id)[1] == endpoint)
    (reply,) = client.execute_pipeline([["GET", user_id]])
    check_promise(str(reply).endswith(f" {table.get_owners(user_id)[0]}"), reply)
