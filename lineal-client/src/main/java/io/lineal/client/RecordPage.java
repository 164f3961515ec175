package io.lineal.client;

import io.lineal.protocol.ScanPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of a scan, in key order.
 *
 * @param records may be empty although {@code next} is not null
 * @param next where to resume, or null at the end
 * @param restricted true if the identity has excluded fields or keys, so the records may be
 *     incomplete
 */
public record RecordPage(
    List<VersionedRecord> records, @Nullable ScanPosition next, boolean restricted) {}
