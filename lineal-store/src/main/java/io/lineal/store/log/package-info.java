/** The durable records of one store: immutable segments, their manifest, and the key index. */
package io.lineal.store.log;
