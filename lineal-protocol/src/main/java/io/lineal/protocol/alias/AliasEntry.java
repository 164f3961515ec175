package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * I1: the record that decides which key may have an alias. Its one field has the other components
 * as decimal numbers with spaces between them, a line feed, and the owner's key.
 *
 * @param base I2: the owner's {@link Aliases#getBase}, on which the claiming writes are conditional
 * @param deadlineMillis I4: the time since 1970 until which other writes wait for them
 * @param claimIds I5: one number for each attempt that relies on the entry
 */
public record AliasEntry(Key owner, long base, long deadlineMillis, List<Long> claimIds) {
  /**
   * Returns the entry in the {@link RecordFormat} encoding {@code record}, or null if it is none.
   */
  public static @Nullable AliasEntry parse(byte[] record) {
    FieldCursor field =
        RecordFormat.isPresent(record, 0)
            ? ReservedField.ALIAS_ENTRY.findField(record, RecordFormat.HEADER_BYTES)
            : null;
    if (field == null) {
      return null;
    }
    byte[] value = field.copyValue();
    int length = 0;
    while (length < value.length && value[length] != '\n') {
      length++;
    }
    try {
      List<Long> numbers =
          Stream.of(new String(value, 0, length, UTF_8).split(" ", -1)).map(Long::valueOf).toList();
      return new AliasEntry(
          Key.wrap(Arrays.copyOfRange(value, length + 1, value.length)),
          numbers.get(0),
          numbers.get(1),
          numbers.subList(2, numbers.size()));
    } catch (IllegalArgumentException | IndexOutOfBoundsException forged) {
      return null;
    }
  }

  public byte[] encodeFields() {
    byte[] numbers =
        Stream.concat(Stream.of(base, deadlineMillis), claimIds.stream())
            .map(String::valueOf)
            .collect(Collectors.joining(" ", "", "\n"))
            .getBytes(UTF_8);
    byte[] key = owner.getBytes();
    byte[] value = Arrays.copyOf(numbers, numbers.length + key.length);
    System.arraycopy(key, 0, value, numbers.length, key.length);
    return new FieldsBuilder().set(ReservedField.ALIAS_ENTRY.copyName(), value).build();
  }

  public AliasEntry withClaim(long claimId, long claimDeadlineMillis) {
    return new AliasEntry(
        owner,
        base,
        Math.max(deadlineMillis, claimDeadlineMillis),
        Stream.concat(claimIds.stream(), Stream.of(claimId)).toList());
  }

  public AliasEntry withoutClaim(long claimId) {
    return new AliasEntry(
        owner, base, deadlineMillis, claimIds.stream().filter(id -> id != claimId).toList());
  }
}
