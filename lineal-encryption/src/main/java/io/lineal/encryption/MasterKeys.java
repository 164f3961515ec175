package io.lineal.encryption;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The content of a master key file: one key a line, in Base64. All keys decrypt, and all but the
 * active one follow the word {@code decrypt-only}. {@code #} starts a comment.
 *
 * @param keys in the order of the file
 * @param activeKey encrypts new data, which stays plaintext if it is null
 */
public record MasterKeys(List<MasterKey> keys, @Nullable MasterKey activeKey) {
  public static final MasterKeys EMPTY = new MasterKeys(List.of(), null);

  private static final String DECRYPT_ONLY = "decrypt-only";
  private static final Pattern LINE =
      Pattern.compile("(" + DECRYPT_ONLY + "\\s+)?(\\S+)", Pattern.CASE_INSENSITIVE);

  public MasterKeys {
    keys = List.copyOf(keys);
  }

  /** Returns one new key, which is active. */
  public static MasterKeys generate() {
    MasterKey key = MasterKey.generate();
    return new MasterKeys(List.of(key), key);
  }

  /** An exception names {@code source} and the line, but never the line's text. */
  static MasterKeys parse(String text, String source) throws IOException {
    List<MasterKey> keys = new ArrayList<>();
    MasterKey activeKey = null;
    List<String> lines = text.replaceFirst("^\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      if (line.isEmpty()) {
        continue;
      }
      String location = source + ", line " + (index + 1);
      Matcher matcher = LINE.matcher(line);
      MasterKey key = matcher.matches() ? MasterKey.tryParse(matcher.group(2)) : null;
      if (key == null) {
        throw new IOException(
            location + ": expected a key of 32 bytes in Base64, optionally after " + DECRYPT_ONLY);
      }
      if (matcher.group(1) == null) {
        if (activeKey != null) {
          throw new IOException(
              location + ": a second active key; put " + DECRYPT_ONLY + " before all but one");
        }
        activeKey = key;
      }
      keys.add(key);
    }
    if (keys.isEmpty()) {
      throw new IOException(source + " has no key");
    }
    return new MasterKeys(keys, activeKey);
  }

  /** Returns the text of a file, which has the secrets. */
  public String formatSecrets() {
    return keys.stream()
        .map(
            key ->
                "%s%s # %s\n"
                    .formatted(
                        key.equals(activeKey) ? "" : DECRYPT_ONLY + " ", key.formatSecret(), key))
        .collect(Collectors.joining());
  }

  public long getActiveKeyId() {
    return MasterKey.getIdOf(activeKey);
  }

  public List<Long> listIds() {
    return keys.stream().map(MasterKey::getId).toList();
  }

  /** Returns a copy that also has those of {@code others} that it lacks, for decryption. */
  public MasterKeys withKeys(List<MasterKey> others) {
    List<MasterKey> all = new ArrayList<>(keys);
    others.stream().filter(other -> findKey(other.getId()) == null).forEach(all::add);
    return new MasterKeys(all, activeKey);
  }

  @Nullable MasterKey findKey(long id) {
    return keys.stream().filter(key -> key.getId() == id).findFirst().orElse(null);
  }
}
