/** The cached records of one store, and the order in which they are evicted. */
package io.lineal.store.cache;
