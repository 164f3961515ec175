package io.lineal.protocol.admin;

import java.util.List;

/** Reads or changes the members of a site. Each is idempotent, and is answered with the members. */
public sealed interface MembershipCommand extends AdminCommand {
  record ListNodes() implements MembershipCommand {
    static final String NAME = "list-nodes";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME);
    }
  }

  record AddStorageNode(
      int id,
      String name,
      String host,
      int nativePort,
      int httpPort,
      int respPort,
      int respPortCount,
      String dataDirectory)
      implements MembershipCommand {
    static final String NAME = "add-storage-node";

    @Override
    public List<String> toWords() {
      return CommandWords.format(
          NAME, id, name, host, nativePort, httpPort, respPort, respPortCount, dataDirectory);
    }
  }

  record DrainStorageNode(String name) implements MembershipCommand {
    static final String NAME = "drain-storage-node";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, name);
    }
  }

  record RemoveStorageNode(String name) implements MembershipCommand {
    static final String NAME = "remove-storage-node";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, name);
    }
  }

  /** The words omit {@code group} at its default, because the previous release has no groups. */
  record AddQueueNode(
      String host,
      int bookiePort,
      int zookeeperPort,
      int quorumPort,
      int electionPort,
      int repairPort,
      int group)
      implements MembershipCommand {
    static final String NAME = "add-queue-node";
    static final int DEFAULT_GROUP = 1;

    @Override
    public List<String> toWords() {
      List<String> words =
          CommandWords.format(
              NAME, host, bookiePort, zookeeperPort, quorumPort, electionPort, repairPort, group);
      return group == DEFAULT_GROUP ? words.subList(0, words.size() - 1) : words;
    }
  }

  record DrainQueueNode(String bookieAddress) implements MembershipCommand {
    static final String NAME = "drain-queue-node";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, bookieAddress);
    }
  }

  record DrainQueueGroup(int group) implements MembershipCommand {
    static final String NAME = "drain-queue-group";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, group);
    }
  }

  record RemoveQueueNode(String bookieAddress) implements MembershipCommand {
    static final String NAME = "remove-queue-node";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, bookieAddress);
    }
  }

  /** Lets the site accept the placement of a new site. */
  record RegisterSite(int siteId, String name) implements MembershipCommand {
    static final String NAME = "register-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, siteId, name);
    }
  }

  /** Tells an empty site which cluster it belongs to. A site that knows one keeps that. */
  record SetClusterId(long clusterId) implements MembershipCommand {
    static final String NAME = "set-cluster-id";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, clusterId);
    }
  }

  /** Makes the site forget a site that has left. */
  record UnregisterSite(int siteId) implements MembershipCommand {
    static final String NAME = "unregister-site";

    @Override
    public List<String> toWords() {
      return CommandWords.format(NAME, siteId);
    }
  }
}
