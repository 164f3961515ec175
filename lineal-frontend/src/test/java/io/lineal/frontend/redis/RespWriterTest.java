package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.TestSocket;
import io.netty.buffer.ByteBuf;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

final class RespWriterTest {
  private static String readAndRelease(ByteBuf buffer) {
    String text = buffer.toString(UTF_8);
    buffer.release();
    return text;
  }

  private static void assertEncodesArray(List<String> values) {
    Reply reply = Reply.array(values.stream().map(value -> Reply.bulk(value)).toList());
    assertThat(readAndRelease(RespWriter.encodeReply(reply, /* resp3= */ false)))
        .isEqualTo(TestSocket.encodeCommand(values.toArray(String[]::new)));
  }

  @Example
  void encodesEveryShortLength() {
    for (int length = 0; length <= 1100; length++) {
      assertEncodesArray(List.of("x".repeat(length)));
    }
  }

  @Property(seed = "1", tries = 200)
  void encodesArraysOfAnyTotalLength(
      @ForAll @Size(max = 20) List<@IntRange(max = 12_000) Integer> lengths) {
    assertEncodesArray(lengths.stream().map("x"::repeat).toList());
  }

  @Example
  void keepsReplyIntactWhileEncodingTheNext() {
    ByteBuf first = RespWriter.encodeReply(Reply.bulk("first"), /* resp3= */ false);
    ByteBuf second = RespWriter.encodeReply(Reply.OK, /* resp3= */ false);
    assertThat(readAndRelease(first)).isEqualTo("$5\r\nfirst\r\n");
    assertThat(readAndRelease(second)).isEqualTo("+OK\r\n");
  }
}
