package io.lineal.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lineal.core.format.Change;
import io.lineal.core.format.ChangeRun;
import io.lineal.core.format.Derivation;
import io.lineal.core.format.SlotRange;
import io.lineal.protocol.Counters;
import io.lineal.protocol.FieldCursor;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.FieldsFormat;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.RecordFormat;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MessageValidatorTest {
  private static final MessageValidator VALIDATOR =
      new MessageValidator(/* ownSite= */ 1, SlotRange.ofPartition(0, 1));
  private static final byte[] MUTATION =
      Change.createDelta(
              Key.of("user"),
              RecordFormat.createHeader(1, 0),
              new FieldsBuilder().set(new byte[] {1}, new byte[3]).remove(new byte[] {2}).build(),
              new Change.Metadata(0, 0, 1, 1, 0, false))
          .bytes();

  @Test
  void refusesEveryTruncatedMutation() {
    assertThat(decodeBatch(MUTATION)).isInstanceOf(Message.StreamBatch.class);
    for (int length = 1; length < MUTATION.length; length++) {
      byte[] truncated = Arrays.copyOf(MUTATION, length);
      assertThatIllegalArgumentException().isThrownBy(() -> decodeBatch(truncated));
    }
  }

  @Test
  void checksTheMutationsOfAPackedBatch() {
    byte[] malformed = MUTATION.clone();
    malformed[new Change(malformed, 0).getRecordOffset() + RecordFormat.HEADER_BYTES]++;

    assertThat(decodeRun(ChangeRun.of(MUTATION).pack()).mutations().changes()).isEqualTo(MUTATION);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeRun(ChangeRun.of(malformed).pack()))
        .withMessageContaining("malformed fields");
  }

  @Test
  void mutationWithAnyChangedByteIsRefusedOrCanBeRead() {
    checkChangedBytes(MUTATION);
  }

  @Test
  void derivedMutationWithAnyChangedByteIsRefusedOrCanBeRead() {
    byte[] field = Counters.encodeField(new byte[] {1}, 5);
    byte[] header = RecordFormat.createHeader(2, 0);
    RecordFormat.setState(header, 2, 0, /* present= */ true);
    Derivation derivation = Derivation.ofIncrement(field, /* keepsExpiry= */ true);
    byte[] mutation =
        Change.createDelta(
                Key.of("user"),
                header,
                field,
                new Change.Metadata(0, 1, 1, 5, 0, false, derivation, /* stamp= */ null))
            .bytes();

    assertThat(decodeBatch(mutation)).isInstanceOf(Message.StreamBatch.class);
    checkChangedBytes(mutation);
  }

  private static void checkChangedBytes(byte[] mutation) {
    for (int offset = 0; offset < mutation.length; offset++) {
      for (int value = 0; value < 256; value++) {
        byte[] changed = mutation.clone();
        changed[offset] = (byte) value;
        try {
          decodeBatch(changed);
        } catch (IllegalArgumentException refused) {
          continue;
        }
        assertReadable(new Change(changed, 0));
      }
    }
  }

  private static void assertReadable(Change change) {
    assertThat(change.getKey().getBytes()).isNotEmpty();
    assertThat(change.getOrigin()).isBetween(0, Limits.MAX_SITE_COUNT - 1);
    assertThat(change.getAfterOrigin()).isBetween(0, Limits.MAX_SITE_COUNT - 1);
    assertThat(change.getNextMasterSite()).isBetween(0, Limits.MAX_SITE_COUNT - 1);
    if (change.hasDerivation()) {
      FieldsFormat.validate(change.getDerivation().fields(), /* allowRemovals= */ true);
    }
    FieldCursor field =
        new FieldCursor(change.bytes(), change.getRecordOffset() + RecordFormat.HEADER_BYTES);
    while (field.next()) {
      assertThat(field.getValueOffset() + field.getValueLength())
          .isBetween(field.getNameOffset() + field.getNameLength(), change.getEndOffset());
    }
  }

  private static Message decodeBatch(byte[] mutations) {
    return decodeRun(ChangeRun.of(mutations));
  }

  private static Message.StreamBatch decodeRun(ChangeRun mutations) {
    return (Message.StreamBatch)
        VALIDATOR.decodeMessage(
            MessageCodec.encode(new Message.StreamBatch(0, 1, 1, 1, mutations)));
  }
}
