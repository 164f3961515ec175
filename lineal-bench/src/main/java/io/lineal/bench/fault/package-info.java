/** Measures what a fault costs clients while the benchmark runs. */
package io.lineal.bench.fault;
