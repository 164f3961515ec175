/**
 * The quorum protocol between storage nodes and queue nodes: append, fence, recovery and read. Its
 * classes have no socket, thread or clock, so a seeded simulation can run them.
 */
package io.lineal.queue.ledger;
