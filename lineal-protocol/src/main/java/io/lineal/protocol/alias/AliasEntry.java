package io.lineal.protocol.alias;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.protocol.Bytes;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.RecordFormat;
import java.util.ArrayList;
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
 * @param claims I5: one for each attempt that relies on the entry
 */
public record AliasEntry(Key owner, long base, List<Claim> claims) {
  /** I4: other writes wait for the attempt {@code id} until {@code deadlineMillis} since 1970. */
  public record Claim(long id, long deadlineMillis) {}

  /**
   * Returns the entry in the {@link RecordFormat} encoding {@code record}, or null if it is none.
   */
  public static @Nullable AliasEntry parse(byte[] record) {
    byte[] value = readValue(record);
    if (value.length == 0) {
      return null;
    }
    int length = findNumbersEnd(value);
    try {
      List<Long> numbers =
          Stream.of(new String(value, 0, length, UTF_8).split(" ", -1)).map(Long::valueOf).toList();
      List<Claim> claims = new ArrayList<>();
      for (int index = 1; index < numbers.size(); index += 2) {
        claims.add(new Claim(numbers.get(index), numbers.get(index + 1)));
      }
      return new AliasEntry(
          Key.wrap(Arrays.copyOfRange(value, length + 1, value.length)), numbers.get(0), claims);
    } catch (IllegalArgumentException | IndexOutOfBoundsException forged) {
      return null;
    }
  }

  /** Returns the owner of the entry that {@link #parse} returns, without decoding the claims. */
  public static @Nullable Key findOwner(byte[] record) {
    byte[] value = readValue(record);
    int keyOffset = findNumbersEnd(value) + 1;
    return keyOffset < value.length ? Key.copyOf(value, keyOffset, value.length - keyOffset) : null;
  }

  private static byte[] readValue(byte[] record) {
    FieldCursor field =
        RecordFormat.isPresent(record, 0)
            ? ReservedField.ALIAS_ENTRY.findField(record, RecordFormat.HEADER_BYTES)
            : null;
    return field == null ? Bytes.EMPTY : field.copyValue();
  }

  private static int findNumbersEnd(byte[] value) {
    int length = 0;
    while (length < value.length && value[length] != '\n') {
      length++;
    }
    return length;
  }

  public byte[] encodeFields() {
    byte[] numbers =
        Stream.concat(
                Stream.of(base),
                claims.stream().flatMap(claim -> Stream.of(claim.id, claim.deadlineMillis)))
            .map(String::valueOf)
            .collect(Collectors.joining(" ", "", "\n"))
            .getBytes(UTF_8);
    byte[] key = owner.getBytes();
    byte[] value = Arrays.copyOf(numbers, numbers.length + key.length);
    System.arraycopy(key, 0, value, numbers.length, key.length);
    return new FieldsBuilder().set(ReservedField.ALIAS_ENTRY.copyName(), value).build();
  }

  public boolean hasClaim(long claimId) {
    return claims.stream().anyMatch(claim -> claim.id == claimId);
  }

  public AliasEntry withClaim(Claim claim) {
    return new AliasEntry(owner, base, Stream.concat(claims.stream(), Stream.of(claim)).toList());
  }

  public AliasEntry withoutClaim(long claimId) {
    return new AliasEntry(
        owner, base, claims.stream().filter(claim -> claim.id != claimId).toList());
  }
}
