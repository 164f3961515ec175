/** Judges a run against the limits, and presents the result. */
package io.lineal.bench.report;
