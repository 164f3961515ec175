package io.lineal.queue.journal;

/**
 * A journal's use of its disk.
 *
 * @param sizeBytes the size of all segment files, spares included
 * @param writeCount the batches written since the journal was opened
 * @param writeNanos the time that those writes took, with their fdatasync
 */
public record JournalStatistics(
    long sizeBytes, long diskFreeBytes, long writeCount, long writeNanos) {}
