package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import io.lineal.protocol.wire.ReadFrame;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The levels that the client sends, and the versions that a session records. */
final class SessionReadLevelTest extends ScriptedSite {
  private static final long VERSION = 9;
  private static final List<Key> FRIENDS =
      IntStream.range(0, Limits.MAX_MULTI_READ_KEYS)
          .mapToObj(index -> Key.of("friend:" + index))
          .toList();

  private final Deque<ReadFrame> reads = new ConcurrentLinkedDeque<>();

  @BeforeEach
  void answerReads() {
    for (ScriptedNode node : List.of(leader, standby)) {
      node.setHandler(
          attempt -> {
            reads.add((ReadFrame) attempt.frame());
            attempt.reply(Status.OK, VERSION);
          });
    }
  }

  @Test
  void readWithoutLevelIsLeftToTheServerEvenIfTheTokenListsItsKey() {
    client.get("user:1");
    assertThat(reads.getLast().mode()).isEqualTo(ReadFrame.Mode.DEFAULT);

    Session session = client.createSession();
    session.get("user:1");
    assertThat(reads.getLast().mode()).isEqualTo(ReadFrame.Mode.DEFAULT);

    session.get("user:1");
    assertThat(reads.getLast().mode()).isEqualTo(ReadFrame.Mode.DEFAULT);
    assertThat(reads.getLast().request().minVersion()).isEqualTo(VERSION);

    assertThat(session.get(KEY, ReadOptions.MONOTONIC).getLevel()).isEqualTo(ReadLevel.MONOTONIC);
    assertLastRead(ReadLevel.MONOTONIC, VERSION);
  }

  @Test
  void anyReadsHonourTheTokenAndAddNothing() {
    SessionToken token = client.createSession().getToken().withVersion(KEY, 8);
    Session session = client.restoreSession(token);

    session.getAll(FRIENDS, ReadOptions.ANY);
    session.get(KEY, ReadOptions.ANY);

    assertLastRead(ReadLevel.ANY, 8);
    assertThat(session.getToken()).isSameAs(token);
  }

  @Test
  void overflowRaisesOnlyLaterReadsThatAreNotAtAny() {
    Session session = client.createSession();
    session.getAll(FRIENDS, ReadOptions.MONOTONIC);
    assertThat(reads).allMatch(read -> read.request().level() == ReadLevel.MONOTONIC);
    assertThat(session.getToken().isOverflowed()).isTrue();

    session.get(KEY, ReadOptions.ANY);
    assertLastRead(ReadLevel.ANY, 0);
    session.get(KEY, ReadOptions.DEFAULT);
    assertLastRead(ReadLevel.LATEST, 0);
  }

  @Test
  void pinnedViewIgnoresTheVersionsThatItsReadsAdd() {
    Session session = client.createSession();
    Session view = session.pinToken();
    FRIENDS.stream()
        .limit(2 * SessionToken.MAX_KEY_COUNT)
        .forEach(key -> view.get(key, ReadOptions.MONOTONIC));

    assertThat(reads).allMatch(read -> read.request().level() == ReadLevel.MONOTONIC);
    assertThat(session.getToken().isOverflowed()).isTrue();
  }

  private void assertLastRead(ReadLevel level, long minVersion) {
    assertThat(reads.getLast().mode()).isEqualTo(ReadFrame.Mode.NAMED);
    assertThat(reads.getLast().request().level()).isEqualTo(level);
    assertThat(reads.getLast().request().minVersion()).isEqualTo(minVersion);
  }

  @Test
  void slowWriteDoesNotListAVersionBelowOneThatWasLeftUnlisted() {
    Session session = client.createSession();
    SessionToken beforeOverflow = session.getToken();
    session.getAll(FRIENDS, ReadOptions.MONOTONIC);
    SessionToken afterOverflow = session.getToken();

    session.observeVersion(KEY, VERSION, beforeOverflow);
    session.observeVersion(KEY, VERSION - 1, afterOverflow);

    session.get(KEY, ReadOptions.DEFAULT);
    assertLastRead(ReadLevel.LATEST, 0);
  }
}
