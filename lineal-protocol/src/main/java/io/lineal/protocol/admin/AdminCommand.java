package io.lineal.protocol.admin;

import java.util.List;

/** A request to a storage node that needs the admin right. */
public sealed interface AdminCommand permits MembershipCommand, ReplicaCommand, UpgradeCommand {
  /** Returns the wire form: the command's name, then its arguments. */
  List<String> toWords();

  /** Throws {@link IllegalArgumentException} for an unknown name or an invalid argument. */
  static AdminCommand parse(List<String> words) {
    return new CommandWords(words).parseCommand();
  }
}
