/** Carries the messages of {@link io.lineal.queue.ledger} over TCP, with TLS if it is enabled. */
package io.lineal.queue.net;
