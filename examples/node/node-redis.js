// Writes and looks up with node-redis. Needs a cluster with --dimension 2.
// Usage: node node-redis.js HOST:PORT
import { randomUUID } from "node:crypto";
import { createClient, RESP_TYPES } from "redis";

// Typed arrays are little-endian on x86 and Arm, as blobs are. IDs are BigInt: a Number rounds above 2^53.
const packIds = (ids) => Buffer.from(BigUint64Array.from(ids).buffer);
const packVectors = (vectors) => Buffer.from(Float32Array.from(vectors.flat()).buffer);
const unpackIds = (blob) => new BigUint64Array(Uint8Array.from(blob).buffer);

const redis = await createClient({ url: `redis://${process.argv[2]}` }).connect();

await redis.sendCommand([
  "KNN.WRITE", "REQUEST", randomUUID(), "FORMAT", "BLOB",
  "ITEMS", packIds([1n, 2n, 18446744073709551615n]), packVectors([[1, 0], [0, 3], [2, 0]]),
  "USERS", packIds([7n]), packVectors([[0, 0]]),
]);
await redis.sendCommand(["KNN.SNAPSHOT"]);

// Without the type mapping, node-redis would decode the blob as UTF-8.
const [snapshot, [blob]] = await redis.sendCommand(["KNN.GET", "COUNT", "2", "USERS", "7"], {
  typeMapping: { [RESP_TYPES.BLOB_STRING]: Buffer },
});
console.log(`snapshot ${snapshot}: ${unpackIds(blob).join(" ")}`);
await redis.close();
