/**
 * The {@link io.lineal.core.spi.RecordStore} of a storage node: an off-heap write-back cache in
 * front of a log of segments. {@link io.lineal.store.StoreEngine} is the entry point, and
 * docs/storage.md describes the design.
 */
package io.lineal.store;
