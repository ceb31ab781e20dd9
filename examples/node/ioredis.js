// Writes and looks up with ioredis. Needs a cluster with --dimension 2.
// Usage: node ioredis.js HOST:PORT
import { randomUUID } from "node:crypto";
import Redis from "ioredis";

// Typed arrays are little-endian on x86 and Arm, as blobs are. IDs are BigInt: a Number rounds above 2^53.
const packIds = (ids) => Buffer.from(BigUint64Array.from(ids).buffer);
const packVectors = (vectors) => Buffer.from(Float32Array.from(vectors.flat()).buffer);

const redis = new Redis(`redis://${process.argv[2]}`);

// ioredis resends a command after a reconnect. The token makes that safe.
await redis.call(
  "KNN.WRITE", "REQUEST", randomUUID(), "FORMAT", "BLOB",
  "ITEMS", packIds([1n, 2n, 18446744073709551615n]), packVectors([[1, 0], [0, 3], [2, 0]]),
  "USERS", packIds([7n]), packVectors([[0, 0]]),
);
await redis.call("KNN.SNAPSHOT");

const [snapshot, [itemIds]] = await redis.call("KNN.GET", "COUNT", 2, "FORMAT", "TEXT", "USERS", "7");
console.log(`snapshot ${snapshot}: ${itemIds.join(" ")}`);
await redis.quit();
