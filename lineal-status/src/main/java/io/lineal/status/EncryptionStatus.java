package io.lineal.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The master keys of a storage node, by their IDs.
 *
 * @param activeKey encrypts new data; {@link #NO_KEY} if that is plaintext
 * @param keys those that the node's key file has
 * @param problem why the node does not do what that file says, or null
 */
public record EncryptionStatus(String activeKey, List<String> keys, @Nullable String problem) {
  public static final String NO_KEY = "none";
}
