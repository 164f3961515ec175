// @ts-check
// Usage: node ioredis-writers.cjs PORT KEY...
// Writes and reads each key until standard input ends. An error or a wrong value is fatal.
const assert = require("node:assert");
const { Cluster } = require("ioredis");

const [port, ...keys] = process.argv.slice(2);
const cluster = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);

/**
 * @param {string} key
 * @returns {Promise<string>} a summary of the run
 */
async function runWriter(key) {
  let pairCount = 0;
  let slowestMillis = 0;
  while (!process.stdin.readableEnded) {
    const startMillis = Date.now();
    const value = String(++pairCount);
    await cluster.hset(key, "count", value);
    assert.strictEqual(await cluster.hget(key, "count"), value);
    slowestMillis = Math.max(slowestMillis, Date.now() - startMillis);
  }
  return `${key}: ${pairCount} pairs of a write and a read, the slowest in ${slowestMillis} ms`;
}

process.stdin.resume();
Promise.all(keys.map(runWriter)).then((summaries) => {
  console.log(summaries.join("\n"));
  cluster.disconnect();
});
