"""The syntax, the errors and the inspection of labels and filters, over RESP and HTTP."""

import json
import re

import jsonschema
import numpy as np
import pytest
import redis

from tests.server.http_client import connect_http
from tests.support.client import parse_record
from tests.support.write import Write, pack_ids


def create_labels(count):
    return [f"label:{index}" for index in range(count)]


INVALID_LABELS = [
    ('[""]', "has an empty label"),
    (json.dumps(["é" * 64 + "a"]), "129 bytes .* the limit is 128"),
    (json.dumps(create_labels(257)), "257 distinct labels, but the limit is 256"),
    ("[7]", "must be a string, but is 7"),
    ("[null]", "must be a string, but is null"),
    ('[["a"]]', "must be a string, but is an array"),
    ('"a"', 'must be an array of strings, but is "a"'),
    (r'["\ud800"]', "syntax error"),
    (b'["\xff"]', "syntax error"),
    ('["a" "b"]', "syntax error"),
]
INVALID_FILTERS = [
    ('{"any_of": [[]]}', "an empty clause"),
    ('{"any_of": ["a"]}', "a clause of any_of must be an array of strings"),
    ('{"any_of": [[""]]}', "an empty label"),
    ('{"none_of": [true]}', "must be a string, but is true"),
    ('{"none_of": null}', "none_of must be an array of strings, but is null"),
    ('{"all_of": []}', "the key 'all_of'"),
    ('{"none_of": [], "none_of": []}', "the key 'none_of' twice"),
    (
        json.dumps({"any_of": [[label] for label in create_labels(9)]}),
        "9 distinct clauses, but the limit is 8",
    ),
    (json.dumps({"any_of": [create_labels(257)]}), "257 distinct labels, but the limit is 256"),
    (json.dumps({"none_of": create_labels(1025)}), "1025 distinct labels, but the limit is 1024"),
    ("[]", "must be an object, but is an array"),
]


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, dimension=1, k=3)


def encode_text(text):
    return text if isinstance(text, bytes) else text.encode()


def assert_invalid(client, pattern, *command):
    with pytest.raises(redis.ResponseError, match=f"^INVALID {pattern}"):
        client.execute(*command)


def assert_http_invalid(cluster, pattern, path, body):
    with connect_http(cluster) as client:
        assert re.match(f"400 INVALID .*{pattern}", client.send_request("POST", path, body).get_error())


def test_invalid_labels_name_the_row_and_the_id(module_cluster):
    client = module_cluster.connect()
    position = client.get_status()["last_position"]
    for text, cause in INVALID_LABELS:
        rows, write = b"[[], %b]" % encode_text(text), ("KNN.WRITE", "FORMAT", "TEXT")
        assert_invalid(
            client, rf"LABELS row 1 \(ID 6\): .*{cause}", *write, "LABELS", rows, "ITEMS", "5,6", "0,0"
        )
        assert_invalid(client, rf"RELABEL row 1 \(ID 6\): .*{cause}", *write, "RELABEL", "5,6", rows)
        for field, vector in (b"items", b', "vector": [0]'), (b"relabel", b""):
            body = b'{"%b": [{"labels": %b, "id": 6%b}]}' % (field, encode_text(text), vector)
            assert_http_invalid(module_cluster, rf"row 0: .*{cause}.* \(ID 6\)", "/v1/write", body)
    assert client.get_status()["last_position"] == position


def test_invalid_filters_name_the_row_and_the_id(module_cluster):
    client = module_cluster.connect()
    for text, cause in INVALID_FILTERS:
        clause = ("FILTERS", pack_ids([5, 6]), f"[{{}}, {text}]")
        assert_invalid(client, rf"FILTERS row 1 \(ID 6\): .*{cause}", "KNN.WRITE", *clause)
        assert_invalid(client, f"FILTER: .*{cause}", "KNN.SEARCH", "USER", 1, "FILTER", text)
        for field, vector in ("users", ', "vector": [0]'), ("filters", ""):
            body = f'{{"{field}": [{{"filter": {text}, "id": 6{vector}}}]}}'
            assert_http_invalid(module_cluster, rf"row 0: .*{cause}.* \(ID 6\)", "/v1/write", body)
        assert_http_invalid(module_cluster, cause, "/v1/search", f'{{"user": 1, "filter": {text}}}')


@pytest.mark.parametrize(
    ("command", "message"),
    [
        (
            "ITEMS 5,6 0,0 LABELS [[]]",
            r"LABELS row 1 \(ID 6\): the array has only 1 rows, but there are 2 IDs",
        ),
        ("ITEMS 5,6 0,0 LABELS []", r"LABELS row 0 \(ID 5\): the array has only 0 rows"),
        ("RELABEL 5 [[],[]]", "RELABEL: there are 1 IDs, but the array also has row 1"),
        ("FILTERS 5 {}", "FILTERS: the text must be an array with one row per ID"),
        ("FILTERS 5 [{}]x", "FILTERS: .*syntax error near byte 4"),
        ("FILTERS 5,5 [{},{}]", r"FILTERS row 1 \(ID 5\): the ID occurs twice"),
        ("ITEMS 5 0 RELABEL 5 [[]]", r"RELABEL row 0 \(ID 5\): the ID occurs twice"),
        ("RELABEL 5 [[]] EXPIRE 5", r"RELABEL row 0 \(ID 5\): the ID occurs twice"),
        ("UPDATEITEMS 5 0 LABELS [[]]", "LABELS needs ITEMS"),
        ("RELABEL 5", "RELABEL lacks a value"),
    ],
)
def test_invalid_clauses(module_cluster, command, message):
    assert_invalid(module_cluster.connect(), message, "KNN.WRITE", "FORMAT", "TEXT", *command.split())


def test_a_request_may_have_every_clause_and_a_token_covers_its_labels(module_cluster):
    client = module_cluster.connect()
    command = (
        "KNN.WRITE FILTERS 91,92 [{},{}] LABELS %s EXPIREAT -1 INITIALLOAD ITEMS 91 0 RELABEL 92 [[]] "
        "EXPIRE 93 UPDATEITEMS 94 0 USERS 91 0 DELUSERS 92 EXCLUDE 91 91 SOURCE name 0 1 REQUEST token "
        "FORMAT TEXT"
    )
    position = client.execute(*(command % '[["a","b"]]').split())
    assert client.execute(*(command % '[["b","a","b"]]').split()) == position
    assert_invalid(client, ".*token", *(command % '[["a"]]').split())


def test_inspection_and_exports_return_the_original_strings(start_cluster):
    client = start_cluster(node_count=1, dimension=1).connect()
    labels = ["\0", '"\\', "é", "e\u0301", "😀" * 32, *create_labels(251)]
    clauses = [[f"{label}:".ljust(128, str(index)) for label in create_labels(256)] for index in range(8)]
    user_filter = {"any_of": clauses, "none_of": [*labels, *(f"other:{index}" for index in range(768))]}
    client.send_write(
        Write(
            [1, 2],
            [0, 0],
            labels=[labels, []],
            user_ids=[1, 2],
            user_vectors=[0, 0],
            filtered_user_ids=[2],
            filters=[user_filter],
        )
    )
    snapshot = client.take_snapshot()["snapshot"]
    expected_labels = {1: sorted(labels, key=str.encode), 2: []}
    sorted_filter = {
        "any_of": sorted(map(sorted, clauses)),
        "none_of": sorted(user_filter["none_of"], key=str.encode),
    }
    expected_filters = {1: {}, 2: sorted_filter}
    for row_id in (1, 2):
        assert (
            json.loads(parse_record(client.execute("KNN.ITEM", row_id))["labels"]) == expected_labels[row_id]
        )
        assert (
            json.loads(parse_record(client.execute("KNN.USER", row_id))["filter"]) == expected_filters[row_id]
        )
    exported = {"item": {}, "user": {}}
    for shard in range(client.get_status()["shard_count"]):
        page = parse_record(
            client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, "SHARD", shard, "USERS", "ITEMS", "WITHLABELS")
        )
        for kind, field in ("item", "item_labels"), ("user", "user_filters"):
            ids = np.frombuffer(page[f"{kind}_ids"], "<u8").tolist()
            exported[kind].update(zip(ids, json.loads(page[field]), strict=True))
    assert exported == {"item": expected_labels, "user": expected_filters}


@pytest.mark.parametrize(
    ("part", "clause"), [("ITEMS", ["LABELS", '[["a"]]']), ("USERS", ["FILTERS", 1, '[{"none_of": ["a"]}]'])]
)
def test_export_refuses_a_caller_that_may_drop_labels_or_filters(start_cluster, part, clause):
    client = start_cluster(node_count=1, dimension=1, flags=["--shard-count", 1]).connect()

    def export_rows(*parts):
        return client.execute(
            "KNN.EXPORT", "SNAPSHOT", client.take_snapshot()["snapshot"], "SHARD", 0, *parts
        )

    write = ["KNN.WRITE", "FORMAT", "TEXT", "ITEMS", 1, 0, "USERS", 1, 0]
    client.execute(*write)
    export_rows("USERS", "ITEMS")
    client.execute(*write, *clause)
    with pytest.raises(redis.ResponseError, match=r"INVALID.*WITHLABELS"):
        export_rows(part)
    export_rows("LISTS")
    export_rows(part, "WITHLABELS")


def test_http_follows_its_schema(start_cluster):
    with connect_http(start_cluster(node_count=1, dimension=1, k=3)) as client:
        components = client.get_json("/openapi.json")["components"]

        def check_schema(name, value):
            jsonschema.validate(value, {"$ref": f"#/components/schemas/{name}", "components": components})
            return value

        def write_and_get_lists(**body):
            client.post_json("/v1/write", **check_schema("WriteRequest", body))
            client.post_json("/v1/snapshots")
            return [entry["items"] for entry in client.post_json("/v1/lookup", users=[1, 2])["lists"]]

        german = {"any_of": [["de"]]}
        items = [
            {"id": 1, "vector": [1]},
            {"id": 2, "vector": [2], "labels": ["de", "x"]},
            {"id": 3, "vector": [3]},
        ]
        users = [{"id": 1, "vector": [0], "filter": german}, {"id": 2, "vector": [0]}]
        assert write_and_get_lists(items=items, users=users) == [["2"], ["1", "2", "3"]]
        assert write_and_get_lists(
            relabel=[{"id": 3, "labels": ["de"]}],
            users=[{"id": 1, "vector": [5]}],
            filters=[{"id": 2, "filter": {"any_of": [["fr"]]}}],
        ) == [["3", "2"], []]
        search = check_schema("SearchRequest", {"user": 1, "filter": {"none_of": ["x"]}})
        assert client.post_json("/v1/search", **search)["list"]["items"] == ["3"]
        assert check_schema("StoredItem", client.get_json("/v1/items/2"))["labels"] == ["de", "x"]
        assert check_schema("StoredUser", client.get_json("/v1/users/1"))["filter"] == german
        metrics = client.get_metrics()
        assert (metrics["snapknn_label_bytes"], metrics["snapknn_filter_bytes"]) == (8, 8)
