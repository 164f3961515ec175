/** The conversion of stores of format version 1, which were RocksDB databases. */
package io.lineal.migration;
