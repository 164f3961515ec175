/** Off-heap memory for the record cache, the key index and direct I/O. */
package io.lineal.store.memory;
