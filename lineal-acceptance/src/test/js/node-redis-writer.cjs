// @ts-check
// Usage: node node-redis-writer.cjs PORT KEY
// Writes the key until it is killed, with the option that docs/redis.md recommends.
const { setTimeout } = require("node:timers/promises");
const { createCluster } = require("redis");

const [port, key] = process.argv.slice(2);
const cluster = createCluster({
  rootNodes: [{ url: `redis://127.0.0.1:${port}` }],
  topologyRefreshOnReconnectionAttemptStrategy: 500,
});

/** node-redis does not repeat the commands that a dead node had, so their errors are expected. */
async function runWriter() {
  await cluster.connect();
  for (let count = 1; ; count++) {
    await cluster.hSet(key, "count", String(count)).catch(() => setTimeout(20));
  }
}

runWriter();
