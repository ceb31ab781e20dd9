// An ioredis or node-redis cluster client for test_cluster_clients.py, which describes the protocol.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster, RESP_TYPES } from "redis";

const [endpoint, caFile, password, library] = process.argv.slice(1);
const [host, port] = endpoint.split(":");
const ca = readFileSync(caFile);

async function connectIoredis() {
  const cluster = new Cluster([{ host, port }], { redisOptions: { password, tls: { ca } } });
  cluster.on("error", () => {});
  return (key) => cluster.getBuffer(key);
}

async function connectNodeRedis() {
  const cluster = createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: { password, socket: { tls: true, ca } },
    topologyRefreshOnReconnectionAttemptStrategy: 100,
  });
  await cluster.on("error", () => {}).connect();
  const binaryCluster = cluster.withTypeMapping({ [RESP_TYPES.BLOB_STRING]: Buffer });
  return (key) => binaryCluster.get(key);
}

const getValue = await (library === "ioredis" ? connectIoredis() : connectNodeRedis());
for await (const line of createInterface({ input: process.stdin })) {
  const values = [];
  const errors = [];
  for (const key of line.split(" ")) {
    while (true) {
      try {
        values.push((await getValue(key)).toString("hex"));
        break;
      } catch (error) {
        errors.push(String(error));
        await sleep(50);
      }
    }
  }
  console.log(JSON.stringify({ values, errors }));
}
process.exit();
