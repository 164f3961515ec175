package io.lineal.queue;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * One queue node of a {@link QueueMembership}.
 *
 * @param id its ZooKeeper server ID, which no later member reuses
 * @param group the nodes with the same value store the same logs (Q7)
 * @param voter true if it votes in ZooKeeper; otherwise it is an observer
 */
public record QueueMember(int id, QueueNodeAddress address, int group, State state, boolean voter) {
  /** Only an active member is given logs or a vote. */
  public enum State {
    /** Added, and not yet seen to be ready. */
    JOINING,
    ACTIVE,
    DRAINING
  }

  public boolean isDraining() {
    return state == State.DRAINING;
  }

  String getHost() {
    return address.host();
  }

  long countOnSameHost(List<QueueMember> members) {
    return members.stream().filter(member -> member.getHost().equals(getHost())).count();
  }

  QueueMember withState(State value) {
    return new QueueMember(id, address, group, value, voter);
  }

  QueueMember withVoter(boolean value) {
    return new QueueMember(id, address, group, state, value);
  }

  static void write(DataOutput output, QueueMember member) throws IOException {
    output.writeInt(member.id);
    QueueNodeAddress.write(output, member.address);
    output.writeUTF(member.state.name());
    output.writeBoolean(member.voter);
  }

  static QueueMember read(DataInput input, int group) throws IOException {
    try {
      return new QueueMember(
          input.readInt(),
          QueueNodeAddress.read(input),
          group,
          State.valueOf(input.readUTF()),
          input.readBoolean());
    } catch (IllegalArgumentException e) {
      throw new IOException("a queue member has an unknown state", e);
    }
  }
}
