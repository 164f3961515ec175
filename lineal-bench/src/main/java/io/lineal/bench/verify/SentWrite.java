package io.lineal.bench.verify;

import io.lineal.protocol.Operation;

/**
 * A write, as the checker needs to know it.
 *
 * @param writeId the ID in each written value; {@code RecordCodec.ABSENT} for a delete
 * @param fields the indexes of the fields that it sets or, for a delete, erases
 * @param seenVersion the highest version that had been seen when it was sent
 * @param conditional true if it commits only on top of {@code seenVersion}
 */
public record SentWrite(
    long keyId,
    Operation operation,
    int writeId,
    int[] fields,
    int seenVersion,
    boolean conditional) {}
