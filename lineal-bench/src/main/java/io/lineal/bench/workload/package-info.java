/** What a benchmark sends: the workload file, its distributions, and its keys and values. */
package io.lineal.bench.workload;
