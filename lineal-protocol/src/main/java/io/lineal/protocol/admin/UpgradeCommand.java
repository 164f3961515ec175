package io.lineal.protocol.admin;

import java.util.List;

/** A step of {@code lineal upgrade} at one storage node. Each is idempotent. */
public sealed interface UpgradeCommand extends AdminCommand {
  record ListBuilds() implements UpgradeCommand {
    static final String NAME = "list-builds";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  /** Makes the previous release refuse the node's directory, and soon after those of its queue. */
  record MarkDirectories() implements UpgradeCommand {
    static final String NAME = "mark-directories";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  /** Raises the whole cluster's format level. Every node of every site must be marked. */
  record RaiseFormatLevel() implements UpgradeCommand {
    static final String NAME = "raise-format-level";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }
}
