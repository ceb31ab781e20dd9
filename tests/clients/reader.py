"""A redis-py cluster client for test_cluster_clients.py, which describes the protocol."""

import json
import sys
import time

import redis

endpoint, ca_file, password = sys.argv[1:4]
host, port = endpoint.rsplit(":", 1)
options = {"protocol": 3} if sys.argv[4:] == ["resp3"] else {}
client = redis.RedisCluster(
    host, int(port), password=password, ssl=True, ssl_ca_certs=ca_file, socket_timeout=30, **options
)
for line in sys.stdin:
    values, errors = [], []
    for key in line.split():
        while True:
            try:
                values.append(client.get(key).hex())
                break
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                errors.append(repr(error))
                time.sleep(0.05)
    print(json.dumps({"values": values, "errors": errors}), flush=True)
