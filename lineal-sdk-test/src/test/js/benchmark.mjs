// Times the installed TypeScript SDK at the node whose URL is the argument. journal/sdks.md has the results.
import { LinealClient } from "@lineal/client";

const DURATION_MS = 2000;
const KEY_COUNT = 64;

const client = await LinealClient.connect({ urls: [process.argv[2]] });

async function measureOperation(name, concurrency, runOperation) {
  const latencies = [];
  const start = performance.now();
  const cpuStart = process.cpuUsage();
  const runWorker = async () => {
    for (let now = start; now < start + DURATION_MS; now = performance.now()) {
      await runOperation(`timed:${Math.floor(Math.random() * KEY_COUNT)}`);
      latencies.push(performance.now() - now);
    }
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
  const { user, system } = process.cpuUsage(cpuStart);
  const rate = Math.round((latencies.length * 1000) / (performance.now() - start));
  latencies.sort((first, second) => first - second);
  const [p50, p99] = [0.5, 0.99].map((share) => latencies[Math.floor(latencies.length * share)].toFixed(2));
  const cpu = Math.round((user + system) / latencies.length);
  console.log(`${name} x${concurrency}: ${rate}/s, p50 ${p50} ms, p99 ${p99} ms, ${cpu} us of CPU`);
}

const feedStart = performance.now();
let eventCount = 0;
for await (const batch of client.readFeed()) {
  eventCount += batch.events.length;
  if (batch.current) {
    break;
  }
}
console.log(`snapshot: ${eventCount} events in ${Math.round(performance.now() - feedStart)} ms`);

for (const size of [1_000_000, 100]) {
  const fields = { value: "x".repeat(size) };
  for (let index = 0; index < KEY_COUNT; index++) {
    await client.put(`timed:${index}`, fields);
  }
  for (const concurrency of size > 100 ? [1] : [1, 32]) {
    await measureOperation(`put ${size} B`, concurrency, (key) => client.put(key, fields));
    await measureOperation(`get any ${size} B`, concurrency, (key) => client.get(key, { consistency: "any" }));
    await measureOperation(`get latest ${size} B`, concurrency, (key) => client.get(key));
  }
}
client.close();
