package io.lineal.frontend.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.frontend.TestSocket;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

final class RespDecoderTest {
  /** Decodes {@code input} in chunks, into lists of words and {@link RedisRequest.Rejected}s. */
  private static List<Object> decodeInChunks(String input, int chunkBytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new RespDecoder());
    byte[] bytes = input.getBytes(ISO_8859_1);
    for (int offset = 0; offset < bytes.length; offset += chunkBytes) {
      channel.writeInbound(
          Unpooled.copiedBuffer(bytes, offset, Math.min(chunkBytes, bytes.length - offset)));
    }
    channel.finish();
    return channel.inboundMessages().stream()
        .map(
            request ->
                request instanceof RedisRequest.Command command
                    ? command.words().stream().map(word -> new String(word, ISO_8859_1)).toList()
                    : request)
        .toList();
  }

  @Provide
  Arbitrary<List<List<String>>> commands() {
    return Arbitraries.strings()
        .withCharRange('\0', '\u00ff')
        .ofMaxLength(20)
        .list()
        .ofMinSize(1)
        .ofMaxSize(5)
        .list()
        .ofMaxSize(5);
  }

  @Provide
  Arbitrary<String> fragments() {
    return Arbitraries.of(
            "*",
            "$",
            "\r\n",
            "\r",
            "\n",
            "-1",
            "0",
            "1",
            "2",
            "999999999",
            "\"",
            "'",
            "\\",
            "\\x4",
            " ",
            "a",
            "\0",
            "\u00ff",
            "*1\r\n",
            "$1\r\na\r\n")
        .list()
        .ofMaxSize(30)
        .map(parts -> String.join("", parts));
  }

  @Property(seed = "1")
  void decodesArraysInAnyChunks(
      @ForAll("commands") List<List<String>> commands,
      @ForAll @IntRange(min = 1, max = 50) int chunkBytes) {
    String input =
        commands.stream()
            .map(words -> TestSocket.encodeCommand(words.toArray(String[]::new)))
            .collect(Collectors.joining());
    assertThat(decodeInChunks(input, chunkBytes)).isEqualTo(commands);
  }

  @Property(seed = "2")
  void decodesEscapedInlineCommands(@ForAll("commands") List<List<String>> commands) {
    HexFormat escapes = HexFormat.of().withPrefix("\\x");
    StringBuilder input = new StringBuilder();
    for (List<String> words : commands) {
      words.forEach(
          word ->
              input.append('"').append(escapes.formatHex(word.getBytes(ISO_8859_1))).append("\" "));
      input.append("\r\n\n");
    }
    assertThat(decodeInChunks(input.toString(), 7)).isEqualTo(commands);
  }

  @Property(seed = "3", tries = 5000)
  void decodesArbitraryInputIndependentlyOfChunks(@ForAll("fragments") String input) {
    List<Object> requests = decodeInChunks(input, 1);
    assertThat(requests).isEqualTo(decodeInChunks(input, 1000));
    assertThat(requests.reversed().stream().skip(1))
        .noneMatch(
            request -> request instanceof RedisRequest.Rejected rejected && rejected.fatal());
  }

  @Example
  void skipsACommandWithTooManyWords() {
    int wordCount = RespDecoder.MAX_WORD_COUNT + 1;
    List<Object> requests =
        decodeInChunks("*" + wordCount + "\r\n" + "$1\r\na\r\n".repeat(wordCount) + "PING\n", 100);
    assertThat(requests).hasSize(2).endsWith(List.of("PING"));
    assertThat(((RedisRequest.Rejected) requests.getFirst()).fatal()).isFalse();
  }

  @Example
  void rejectsAnUnterminatedInlineCommandAtTheLimit() {
    assertThat(decodeInChunks("a".repeat(RespDecoder.MAX_INLINE_BYTES), 1000))
        .containsExactly(
            new RedisRequest.Rejected(
                "ERR Protocol error: inline command exceeds 65536 bytes", true));
  }
}
