package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

final class RespWriterTest {
  @Property(seed = "1", tries = 200)
  void arrayOfBulkStringsIsUnaffectedByTheNextReply(
      @ForAll @Size(max = 12) List<@IntRange(max = 40_000) Integer> lengths) {
    List<String> values = lengths.stream().map("x"::repeat).toList();
    ByteBuf array =
        RespWriter.encodeReply(Reply.array(values.stream().map(Reply::bulk).toList()), false);
    RespWriter.encodeReply(Reply.OK, false).release();

    assertThat(array.toString(US_ASCII))
        .isEqualTo(
            values.stream()
                .map(value -> "$" + value.length() + "\r\n" + value + "\r\n")
                .collect(joining("", "*" + values.size() + "\r\n", "")));
    array.release();
  }
}
