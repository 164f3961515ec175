package io.lineal.frontend.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.Settings;
import io.lineal.frontend.TestNode;
import io.lineal.frontend.TestSocket;
import io.lineal.frontend.net.ConnectionLimits;
import io.lineal.protocol.ReadLevel;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The level at which a command reads, for each setting and handshake. */
final class RedisReadLevelTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          redis.reads_latest   | false     | PING                                  | HGETALL a                  | LATEST
          redis.reads_latest   | false     | READONLY                              | HGETALL a                  | LATEST
          redis.reads_latest   | false     | READONLY                              | RECORD.GET a               | LATEST
          redis.reads_latest   | false     | CLIENT SETNAME x:any                  | HGETALL a                  | ANY
          redis.reads_latest   | false     | CLIENT SETNAME x:ANY,READWRITE        | GET a                      | ANY
          redis.reads_latest   | false     | CLIENT SETNAME x:monotonic            | HGETALL a                  | MONOTONIC
          redis.reads_latest   | false     | CLIENT SETNAME any                    | HGETALL a                  | LATEST
          redis.reads_latest   | false     | CLIENT SETNAME x:any:1                | HGETALL a                  | LATEST
          redis.reads_latest   | false     | CLIENT SETNAME x:any,CLIENT SETNAME x | HGETALL a                  | LATEST
          redis.reads_latest   | false     | PING                                  | RECORD.GET a MONOTONIC     | MONOTONIC
          redis.reads_latest   | false     | PING                                  | RECORD.GET a ATLEAST 0     | LATEST
          redis.reads_latest   | false     | PING                                  | RECORD.GET a ANY ATLEAST 0 | ANY
          redis.reads_latest   | true      | CLIENT SETNAME x:any                  | HGETALL a                  | LATEST
          redis.reads_latest   | true      | PING                                  | RECORD.GET a ANY           | LATEST
          redis.reads_latest   | true      | CLIENT SETNAME x:any                  | RECORD.GET a ATLEAST 0     | LATEST
          reads.default_level  | monotonic | PING                                  | HGETALL a                  | MONOTONIC
          reads.default_level  | monotonic | READONLY                              | HGETALL a                  | MONOTONIC
          reads.default_level  | any       | CLIENT SETNAME x:latest               | HGETALL a                  | LATEST
          reads.required_level | monotonic | CLIENT SETNAME x:any                  | HGETALL a                  | MONOTONIC
          reads.required_level | latest    | CLIENT SETNAME x:any                  | EXISTS a                   | LATEST
          reads.required_level | latest    | PING                                  | RECORD.GET a ANY           | LATEST
          """)
  void selectsLevel(
      String setting, String value, String handshake, String command, ReadLevel expected)
      throws IOException {
    try (TestNode node =
            new TestNode(Settings.DEFAULTS.withValue(setting, value), ConnectionLimits.DEFAULT);
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      for (String step : handshake.split(",", -1)) {
        assertThat(socket.call(step)).isIn("+OK", "+PONG");
      }
      assertThat(socket.call(command)).doesNotStartWith("-");
      assertThat(node.getSite().getLastReadOptions().level()).isEqualTo(expected);
    }
  }

  @Test
  void everyReadCommandIsLatestByDefault() throws IOException {
    List<String> commands =
        List.of(
            "HGET a x",
            "HMGET a x y",
            "HGETALL a",
            "HKEYS a",
            "HVALS a",
            "HLEN a",
            "HEXISTS a x",
            "EXISTS a",
            "TYPE a",
            "RECORD.GET a");
    try (TestNode node = new TestNode();
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      for (String command : commands) {
        socket.call("RECORD.GET a ANY");
        socket.call(command);
        assertThat(node.getSite().getLastReadOptions().level())
            .as(command)
            .isEqualTo(ReadLevel.LATEST);
      }
    }
  }

  @Test
  void raisedReadIsRedirectedToTheLeader() throws IOException {
    Settings settings = Settings.DEFAULTS.withValue(Settings.REQUIRED_READ_LEVEL, "monotonic");
    try (TestNode node = new TestNode(settings, ConnectionLimits.DEFAULT);
        TestSocket socket = new TestSocket(node.getConfig(0).respPort())) {
      node.setLeader(1, 1);
      socket.call("CLIENT SETNAME x:any");
      assertThat(socket.call("HGET a x")).startsWith("-MOVED");
    }
  }
}
