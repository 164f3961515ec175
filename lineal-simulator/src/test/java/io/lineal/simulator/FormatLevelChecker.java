package io.lineal.simulator;

import io.lineal.core.format.Change;
import io.lineal.core.format.LogEntry;
import io.lineal.core.format.Membership;
import io.lineal.core.message.Message;
import io.lineal.protocol.Bytes;
import io.lineal.protocol.FormatLevel;
import java.util.Set;

/**
 * U1: checks that nothing is sent or stored that 0.2.1 cannot read, until the level is raised. The
 * constants are those of that release, so they must not follow this one's.
 */
final class FormatLevelChecker {
  private static final int VERSION = 5;
  private static final Set<Integer> MESSAGE_TYPES =
      Set.of(
          1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 20, 21, 24, 25, 30, 31, 32, 33, 34, 35,
          40, 41, 50, 51, 52);
  private static final int KIND_OFFSET = 4;
  private static final int FLAGS_OFFSET = 5;
  private static final int MAX_RECORD_KIND = 2;
  private static final int MAX_KIND = 4;
  private static final int KNOWN_FLAGS = 7;

  private boolean requiresPreviousLevel;

  void setRequiresPreviousLevel(boolean value) {
    requiresPreviousLevel = value;
  }

  void checkMessage(Node source, byte[] bytes, Message message) {
    if (!requiresPreviousLevel) {
      return;
    }
    require(bytes[0] == VERSION && MESSAGE_TYPES.contains((int) bytes[1]), message);
    byte[] checkpoint = source.getDisk().getMetadata();
    require(checkpoint == null || checkpoint[0] == VERSION, "a checkpoint");
    switch (message) {
      case Message.Push push -> checkEntry(push.entry());
      case Message.StreamBatch batch -> checkChanges(batch.mutations().changes(), 0);
      case Message.CopyPage page -> checkChanges(page.copies(), 0);
      case Message.ForwardReply reply -> checkChanges(reply.copy(), 0);
      case Message.MutationPage page when page.mutations() != null ->
          checkChanges(page.mutations(), 0);
      case Message.SiteStatus status -> checkMembership(status.membership());
      default -> {}
    }
  }

  void checkEntry(byte[] bytes) {
    if (requiresPreviousLevel) {
      require(bytes[0] <= VERSION, "a log entry");
      LogEntry entry = LogEntry.parse(bytes);
      checkMembership(entry.membership());
      checkChanges(bytes, entry.changesOffset());
    }
  }

  private static void checkMembership(Membership membership) {
    require(membership.formatLevel() == FormatLevel.PREVIOUS, membership);
  }

  /** Walks the changes as 0.2.1 does: each starts with its length, its kind and its flags. */
  private static void checkChanges(byte[] bytes, int firstOffset) {
    for (int offset = firstOffset; offset < bytes.length; ) {
      int length = Bytes.getInt(bytes, offset);
      require(length > FLAGS_OFFSET && length <= bytes.length - offset, "the length of a change");
      int kind = bytes[offset + KIND_OFFSET];
      require(kind >= 0 && kind <= MAX_KIND, "the kind of a change");
      require(
          kind > MAX_RECORD_KIND || (bytes[offset + FLAGS_OFFSET] & ~KNOWN_FLAGS) == 0,
          "a flag of a change");
      Change change = new Change(bytes, offset);
      require(change.getKind() != Change.Kind.DELTA || !change.hasExpiry(), "a delta that expires");
      offset += length;
    }
  }

  private static void require(boolean isReadable, Object subject) {
    Violation.require(isReadable, "new format at the previous level", "%s", subject);
  }
}
