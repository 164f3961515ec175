/** One run that several generator processes share (journal/distributed-benchmark.md). */
package io.lineal.bench.distributed;
