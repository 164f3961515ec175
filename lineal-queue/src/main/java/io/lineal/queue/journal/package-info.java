/**
 * The storage of a queue node. Entries are written once, to a journal of recycled segment files,
 * and read from there. journal/queue-disk-use.md compares this with BookKeeper's own storage.
 */
package io.lineal.queue.journal;
