package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.fuzz.Fuzzer;
import io.lineal.fuzz.Samples;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RespFuzzTest {
  @Test
  void resultDoesNotDependOnFragmentation() {
    new Fuzzer(Samples.listRedisCommands())
        .runTarget(
            20_000,
            input -> {
              List<String> requests = decodeRequests(input, input.length);
              assertThat(decodeRequests(input, 1 + input.length % 7)).isEqualTo(requests);
              return requests.stream().anyMatch(request -> request.startsWith("["));
            });
  }

  @Test
  void commandLargerThanTheHeapIsSkipped() {
    byte[] block = new byte[1 << 16];
    long blockCount = Runtime.getRuntime().maxMemory() / block.length;
    EmbeddedChannel channel = new EmbeddedChannel(new RespDecoder());
    channel.writeInbound(
        Unpooled.copiedBuffer("*1\r\n$" + blockCount * block.length + "\r\n", ISO_8859_1));
    for (long index = 0; index < blockCount; index++) {
      channel.writeInbound(Unpooled.wrappedBuffer(block));
    }
    channel.writeInbound(Unpooled.copiedBuffer("\r\nPING\r\n", ISO_8859_1));
    assertThat(channel.inboundMessages())
        .map(RespFuzzTest::describeRequest)
        .satisfiesExactly(
            first -> assertThat(first).contains("exceeds the limit"),
            second -> assertThat(second).isEqualTo("[PING]"));
  }

  private static List<String> decodeRequests(byte[] input, int fragmentBytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new RespDecoder());
    for (int offset = 0; offset < input.length; offset += fragmentBytes) {
      channel.writeInbound(
          Unpooled.wrappedBuffer(input, offset, Math.min(fragmentBytes, input.length - offset)));
    }
    channel.finish();
    return channel.inboundMessages().stream().map(RespFuzzTest::describeRequest).toList();
  }

  private static String describeRequest(Object request) {
    return request instanceof RedisRequest.Command command
        ? command.words().stream().map(word -> new String(word, ISO_8859_1)).toList().toString()
        : request.toString();
  }
}
