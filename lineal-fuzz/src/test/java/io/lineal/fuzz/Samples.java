package io.lineal.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lineal.protocol.DeadlineClock;
import io.lineal.protocol.FieldsBuilder;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.Operation;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.ReadRequest;
import io.lineal.protocol.ScanPosition;
import io.lineal.protocol.WriteRequest;
import io.lineal.protocol.wire.Frame;
import io.lineal.protocol.wire.Frames;
import io.lineal.protocol.wire.PingFrame;
import io.lineal.protocol.wire.ReadFrame;
import io.lineal.protocol.wire.ScanFrame;
import io.lineal.protocol.wire.TopologyRequestFrame;
import io.lineal.protocol.wire.WriteFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Valid requests of each protocol. */
public final class Samples {
  private static final Key KEY = Key.of("fuzz");

  private Samples() {}

  public static List<byte[]> listRedisCommands() {
    return Stream.of(
            "HSET fuzz a 1 b 2",
            "HMGET fuzz a b",
            "HINCRBY fuzz a 5",
            "HDEL fuzz b",
            "RECORD.GET fuzz LATEST",
            "RECORD.SET fuzz IFVERSION 1 SITES 1 FIELDS a \"\\x41\"",
            "SCAN 0 MATCH f*[a-z]? COUNT 10",
            "HELLO 3 SETNAME fuzz",
            "CLUSTER KEYSLOT {a}b",
            "COMMAND INFO hset")
        .flatMap(command -> Stream.of(command + "\r\n", formatRedisArray(command.split(" "))))
        .map(Samples::encodeText)
        .toList();
  }

  static List<byte[]> listHttpRequests() {
    return Stream.of(
            formatHttpRequest("GET /v1/records/fuzz?fields=a,b&min_version=1&timeout_ms=50", ""),
            formatHttpRequest("GET /v1/records?limit=1&encoding=base64", ""),
            formatHttpRequest("GET /v1/records/a%2Fb", "", "If-None-Match: \"1\""),
            formatHttpRequest("PUT /v1/records/fuzz?sites=1", "{\"a\":\"\\u00e9\"}", "If-Match: *"),
            formatHttpRequest(
                "PATCH /v1/records/fuzz?encoding=base64", "{\"a\":null,\"b\":\"QQ==\"}"),
            formatHttpRequest("POST /v1/multi-get", "{\"keys\":[\"fuzz\",\"other\"]}"),
            String.join(
                "\r\n",
                "PUT /v1/records/fuzz HTTP/1.1",
                "Host: localhost",
                "Transfer-Encoding: chunked",
                "",
                "9",
                "{\"a\":\"1\"}",
                "0",
                "\r\n"))
        .map(Samples::encodeText)
        .toList();
  }

  static List<Frame> listRequestFrames(long deadlineNanos) {
    byte[] fields =
        new FieldsBuilder().set(encodeText("a"), new byte[3]).remove(encodeText("b")).build();
    return List.of(
        new ReadFrame(
            new ReadRequest(1, KEY, deadlineNanos, ReadLevel.LATEST, 1), List.of(encodeText("a"))),
        createWriteFrame(fields, deadlineNanos),
        new ScanFrame(1, ScanPosition.after(KEY), 100),
        new PingFrame(1),
        new TopologyRequestFrame());
  }

  static WriteFrame createWriteFrame(byte[] fields, long deadlineNanos) {
    return new WriteFrame(
        new WriteRequest(
            1,
            KEY,
            deadlineNanos,
            1,
            Operation.UPDATE,
            fields,
            WriteRequest.UNCONDITIONAL,
            1,
            WriteRequest.AUTOMATIC_MASTER));
  }

  /** Returns the latest deadline for a node on this host, which has the same monotonic clock. */
  static long getDeadlineNanos() {
    return DeadlineClock.SYSTEM.getNanos() + Limits.MAX_TIMEOUT.toNanos();
  }

  static String formatRedisArray(String... words) {
    return Stream.of(words)
        .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
        .collect(joining("", "*" + words.length + "\r\n", ""));
  }

  static String formatHttpRequest(String methodAndTarget, String body, String... headers) {
    return String.format(
        Locale.ROOT,
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s",
        methodAndTarget,
        body.length(),
        Stream.of(headers).map(header -> header + "\r\n").collect(joining()),
        body);
  }

  static byte[] encodeFrames(Frame... frames) {
    ByteBuf output = Unpooled.buffer();
    for (Frame frame : frames) {
      Frames.write(output, frame);
    }
    return ByteBufUtil.getBytes(output);
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
