package io.lineal.status;

import io.lineal.protocol.SlotDigests;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link #COMMAND}, which continues a replica's computation of its slot digests.
 *
 * @param keyCount the keys that this command has read
 * @param mutationCount the mutations that the replica has applied since the computation began
 * @param digests null until every key is read
 */
public record DigestProgress(long keyCount, long mutationCount, @Nullable SlotDigests digests) {
  public static final String COMMAND = "digest-slots";
}
