package io.lineal.server;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes resources in the reverse order of their creation. One that fails does not keep the rest
 * open.
 */
final class ResourceStack implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceStack.class);

  private final Deque<AutoCloseable> stack = new ArrayDeque<>();

  synchronized <T extends AutoCloseable> T add(T resource) {
    stack.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!stack.isEmpty()) {
      try {
        stack.pop().close();
      } catch (Exception e) {
        LOG.warn("A resource did not close cleanly", e);
      }
    }
  }
}
