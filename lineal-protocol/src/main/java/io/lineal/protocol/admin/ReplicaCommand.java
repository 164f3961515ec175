package io.lineal.protocol.admin;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies to the node's own replicas. It is answered at once; the node status shows the effect. */
public sealed interface ReplicaCommand extends AdminCommand {
  record DrainSite() implements ReplicaCommand {
    static final String NAME = "drain-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record UndrainSite() implements ReplicaCommand {
    static final String NAME = "undrain-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record ConfirmSite() implements ReplicaCommand {
    static final String NAME = "confirm-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record RebuildSite() implements ReplicaCommand {
    static final String NAME = "rebuild-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record RemoveSite() implements ReplicaCommand {
    static final String NAME = "remove-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  /** Lets a registered site join. */
  record AddSite(int siteId) implements ReplicaCommand {
    static final String NAME = "add-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, siteId);
    }
  }

  /** Makes the node status show why {@link TakeOverSites} would be refused. */
  record CheckTakeover(List<String> siteNames) implements ReplicaCommand {
    static final String NAME = "check-takeover";

    @Override
    public List<String> toWords() {
      return Stream.concat(Stream.of(NAME), siteNames.stream()).toList();
    }
  }

  record TakeOverSites(List<String> siteNames) implements ReplicaCommand {
    static final String NAME = "take-over-sites";

    @Override
    public List<String> toWords() {
      return Stream.concat(Stream.of(NAME), siteNames.stream()).toList();
    }
  }

  /** Tells a site that was taken over the incarnation of its fence in each partition. */
  record RetireSite(List<Integer> incarnations) implements ReplicaCommand {
    static final String NAME = "retire-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(
          NAME, incarnations.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
  }

  record CloseForRestore() implements ReplicaCommand {
    static final String NAME = "close-for-restore";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record StartLoad() implements ReplicaCommand {
    static final String NAME = "start-load";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record StartRestore() implements ReplicaCommand {
    static final String NAME = "start-restore";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record FinishRestore() implements ReplicaCommand {
    static final String NAME = "finish-restore";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record SetPrefix(String prefix, String siteName) implements ReplicaCommand {
    static final String NAME = "set-prefix";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, prefix, siteName);
    }
  }

  record RemovePrefix(String prefix) implements ReplicaCommand {
    static final String NAME = "remove-prefix";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, prefix);
    }
  }

  /** Hands the replica over, deletes it and copies it again. */
  record RebuildReplica(int partition) implements ReplicaCommand {
    static final String NAME = "rebuild-replica";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, partition);
    }
  }
}
