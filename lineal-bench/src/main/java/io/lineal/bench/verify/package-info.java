/** Checks every answer inline, the histories of a sample of keys, and all replicas at the end. */
package io.lineal.bench.verify;
