package io.lineal.check.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.check.history.Response.Outcome;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script has consecutive commands with their replies, such as {@code HGET a=1; HLEN=1}. */
final class HashCheckTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HSET a old=1; HSET a new=0; HGETALL=[a, old]",
        "HSET a 1=1; HSET b 2=1; HMGET a b=[nil, 2]",
        "HMSET a 1 b 1=OK; HVALS=[1]",
        "HSET a 1=1; HSET a 2=1",
        "HSET a 1=1; HDEL a=1; HGET a=1",
        "HSET a 1=1; DEL=0",
        "HSET a 1=1; DEL=1; EXISTS=1",
        "HSETNX a 1=1; HSETNX a 2=1",
        "HINCRBY n 5=5; HINCRBY n 2=2",
        "HINCRBY n 5=UNKNOWN; HGET n=10",
        "HSET a 1=REFUSED; HEXISTS a=1",
        "HSET a 1=NO_REPLY; HLEN=1; HLEN=0",
        "HKEYS=[a]; HSET a 1=UNKNOWN"
      })
  void detectsRepliesThatNoOrderGives(String script) {
    addCommands(script);
    assertThat(history.findViolatedProperties()).containsExactly("P24");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HSET b 1 a 2=2; HGETALL=[a, 2, b, 1]; HDEL a c=1; HMGET a b=[nil, 1]; DEL=1; HLEN=0",
        "HSETNX a 1=1; HSETNX a 2=0; HINCRBY a 5=6; HKEYS=[a]; HEXISTS a=1",
        "HINCRBY n 5=UNKNOWN; HINCRBY n 2=2",
        "HINCRBY n 5=NO_REPLY; HGET n=nil; HINCRBY n 2=7"
      })
  void acceptsRepliesThatSomeOrderGives(String script) {
    addCommands(script);
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  @Test
  void acceptsEitherOrderOfConcurrentCommands() {
    addCommands("HINCRBY n 1=3");
    history.advanceClock(-900);
    addCommands("HINCRBY n 2=2; HGET n=3");
    assertThat(history.findViolatedProperties()).isEmpty();
  }

  private void addCommands(String script) {
    for (String call : script.split("; ", -1)) {
      String[] commandAndReply = call.split("=", 2);
      String reply = commandAndReply[1];
      Outcome outcome =
          Stream.of(Outcome.values())
              .filter(value -> value.name().equals(reply))
              .findAny()
              .orElse(Outcome.OK);
      history.addHashCall(commandAndReply[0], outcome, reply);
    }
  }
}
