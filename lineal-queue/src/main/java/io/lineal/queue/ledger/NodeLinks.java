package io.lineal.queue.ledger;

import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Welcome;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** At most one link to each queue node. No verified link's disk supersedes another's (Q5). */
final class NodeLinks {
  private final Network network;
  private final Function<String, Hello> createHello;
  private final NodeLink.Listener listener;
  private final Map<String, NodeLink> links = new LinkedHashMap<>();
  private boolean closed;

  NodeLinks(Network network, Function<String, Hello> createHello, NodeLink.Listener listener) {
    this.network = network;
    this.createHello = createHello;
    this.listener = listener;
  }

  /** Starts to connect if there is no link to {@code nodeId} yet. */
  NodeLink getLink(String nodeId) {
    NodeLink link = links.get(nodeId);
    if (link == null) {
      link = new NodeLink(createHello.apply(nodeId), network, listener, this::admitDisk);
      links.put(nodeId, link);
      if (!closed) {
        link.connect();
      }
    }
    return link;
  }

  List<NodeLink> getLinks(List<String> ensemble) {
    if (Set.copyOf(ensemble).size() != ensemble.size()) {
      throw new IllegalArgumentException("the ensemble " + ensemble + " names a node twice");
    }
    return ensemble.stream().map(this::getLink).toList();
  }

  Collection<NodeLink> getAll() {
    return links.values();
  }

  /** Closes the links other than {@code usedLinks}, and advances the timeouts of those. */
  void handleTick(Set<NodeLink> usedLinks) {
    for (NodeLink link : List.copyOf(links.values())) {
      if (usedLinks.contains(link)) {
        link.handleTick();
      } else {
        links.remove(link.getNodeId());
        link.close("the connection is no longer needed");
      }
    }
  }

  void close() {
    closed = true;
    List.copyOf(links.values()).forEach(link -> link.close("the queue client is closed"));
  }

  /** Closes the links that {@code welcome} supersedes. Returns false if one supersedes it. */
  private boolean admitDisk(Welcome welcome) {
    boolean isCurrent = true;
    for (NodeLink link : List.copyOf(links.values())) {
      Welcome other = link.getWelcome();
      if (other != null) {
        isCurrent &= !other.supersedes(welcome);
        if (welcome.supersedes(other)) {
          link.close("another disk has been registered as " + other.identity());
        }
      }
    }
    return isCurrent;
  }
}
