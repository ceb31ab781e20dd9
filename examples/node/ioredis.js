// Writes and looks up with ioredis. Needs a cluster with --dimension 2.
// Usage: node ioredis.js HOST:PORT
import { randomUUID } from "node:crypto";
import Redis from "ioredis";

// Typed arrays are little-endian on x86 and Arm, as blobs are. IDs are BigInt: a Number rounds above 2^53.
const packIds = (ids) => Buffer.from(BigUint64Array.from(ids).buffer);
const packVectors = (vectors) => Buffer.from(Float32Array.from(vectors.flat()).buffer);

const redis = new Redis(`redis://${process.argv[2]}`);

// ioredis resends a command after a reconnect, however old it is. The token makes that safe for 10 minutes,
// so the timer ends the connection before. The write then fails, and may have been applied.
const timer = setTimeout(() => redis.disconnect(), 5 * 60_000);
await redis.call(
  "KNN.WRITE", "REQUEST", randomUUID(), "FORMAT", "BLOB",
  "ITEMS", packIds([1n, 2n, 18446744073709551615n]), packVectors([[1, 0], [0, 3], [2, 0]]),
  "USERS", packIds([7n]), packVectors([[0, 0]]),
).finally(() => clearTimeout(timer));
await redis.call("KNN.SNAPSHOT");

const [snapshot, [itemIds]] = await redis.call("KNN.GET", "COUNT", 2, "FORMAT", "TEXT", "USERS", "7");
console.log(`snapshot ${snapshot}: ${itemIds.join(" ")}`);
await redis.quit();
