package io.lineal.queue.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.spi.QueueSpace;
import io.lineal.queue.journal.EntryAddress;
import io.lineal.queue.journal.FenceVerdict;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

final class LedgerMessageCodecTest {
  /**
   * Entry 7 of ledger 5 with the body "lineal", as BookKeeper 4.18.2 stored it for Lineal 0.1.0.
   */
  private static final String RELEASED_ENTRY =
      "00000000000000050000000000000007000000000000000600000000000004d2ea70343b6c696e65616c";

  private static byte[] encodeWithoutLength(LedgerMessage message) {
    ByteBuf frame = LedgerMessageCodec.encode(message, UnpooledByteBufAllocator.DEFAULT);
    try {
      assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
      return ByteBufUtil.getBytes(frame);
    } finally {
      frame.release();
    }
  }

  @Property(seed = "1", tries = 50)
  void restoresEachMessageAndRefusesItsPrefixes(
      @ForAll long number, @ForAll String text, @ForAll byte[] body, @ForAll boolean flag)
      throws IOException {
    EntryAddress address = new EntryAddress(number + 1, number + 2);
    StoredEntry entry = StoredEntry.create(address, number + 3, ByteBuffer.wrap(body));
    for (LedgerMessage message :
        List.of(
            new LedgerMessage.Hello(text, "site", new UUID(number, ~number), "node"),
            new LedgerMessage.Welcome(
                new LedgerMessage.Hello("cluster", text, new UUID(1, 2), "node"),
                Map.of(text, number)),
            new LedgerMessage.Ping(),
            new LedgerMessage.SpaceReport(flag ? QueueSpace.LOW : QueueSpace.CRITICAL, number),
            new LedgerMessage.Add(number, entry, flag),
            new LedgerMessage.Fence(number, ~number),
            new LedgerMessage.Read(number, address, 1, 2, flag),
            new LedgerMessage.TailRequest(number, 1),
            new LedgerMessage.CheckFences(number, new long[] {~number, 1}),
            new LedgerMessage.FenceVerdicts(
                number, new long[] {~number, 1, 2}, FenceVerdict.values()),
            new LedgerMessage.AddResult(number, ~number, LedgerMessage.AddStatus.FENCED),
            new LedgerMessage.Fenced(number, ~number),
            new LedgerMessage.Entries(number, ~number, List.of(entry, entry)),
            new LedgerMessage.Tail(number, address),
            new LedgerMessage.Failure(number, ~number, text))) {
      byte[] bytes = encodeWithoutLength(message);

      assertThat(encodeWithoutLength(LedgerMessageCodec.decode(Unpooled.wrappedBuffer(bytes))))
          .isEqualTo(bytes);
      for (int length : List.of(0, bytes.length / 2, bytes.length - 1, bytes.length + 1)) {
        ByteBuf resized = Unpooled.wrappedBuffer(Arrays.copyOf(bytes, length));
        assertThatThrownBy(() -> LedgerMessageCodec.decode(resized))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Property(seed = "2", tries = 200)
  void refusesAnEntryWithAFlippedBit(@ForAll byte[] body, @ForAll @IntRange(max = 999) int bit) {
    ByteBuffer bytes =
        StoredEntry.create(new EntryAddress(1, 2), 1, ByteBuffer.wrap(body)).getBytes();
    int index = bit / 8 % bytes.limit();
    bytes.put(index, (byte) (bytes.get(index) ^ (1 << (bit % 8))));

    assertThatThrownBy(() -> StoredEntry.parse(bytes)).hasMessageContaining("checksum");
  }

  @Example
  void parsesAnEntryOfTheFirstRelease() throws IOException {
    StoredEntry entry = StoredEntry.parse(ByteBuffer.wrap(HexFormat.of().parseHex(RELEASED_ENTRY)));

    assertThat(entry.getAddress()).isEqualTo(new EntryAddress(5, 7));
    assertThat(entry.getCommittedEntryId()).isEqualTo(6);
    assertThat(entry.copyBody()).asString(StandardCharsets.UTF_8).isEqualTo("lineal");
  }
}
