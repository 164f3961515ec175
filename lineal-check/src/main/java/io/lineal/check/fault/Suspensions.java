package io.lineal.check.fault;

import io.lineal.check.load.ClientProcess;
import io.lineal.check.sandbox.Sandbox;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.cluster.fault.Fault.Kind;
import io.lineal.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Pauses of a node or a client during which its monotonic clocks stop. */
record Suspensions(Sandbox sandbox, CheckContext context) {
  /** Longer than the time for which a master remembers a write (T1). */
  private static final Duration CLIENT_DURATION = Duration.ofSeconds(20);

  /** Long enough for a write to reach its master, and well within its timeout. */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(300);

  private static final String CLIENT_NAME = "client";

  /** R2: the leader resumes with a lease that its monotonic clock says is still valid. */
  static void suspendLeader(CheckContext context) throws IOException, InterruptedException {
    int site = context.drawSite();
    context.expectIncrement(
        "failovers",
        site,
        () ->
            context
                .getSuspensions()
                .suspendNode(context.drawLeader(site), context.getFailoverDuration()));
  }

  static void suspendClient(CheckContext context) throws IOException, InterruptedException {
    context.getSuspensions().suspendClientAt(context.drawSite());
  }

  void suspendNode(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    long pid =
        context
            .cluster
            .getPid(node.name())
            .orElseThrow(() -> new IOException(node.name() + " exited by itself"));
    context.log.recordFault(
        Kind.SUSPEND_NODE,
        node,
        () -> {
          sandbox.getSuspender().suspendProcess(node.name(), pid, () -> Thread.sleep(duration));
          context.nodes.waitUntilReady(node.name());
        });
  }

  /**
   * P9: the client's writes commit, their replies are lost, and it resumes with time left on its
   * monotonic clock. If it sends them again, they overwrite what others have written meanwhile.
   */
  void suspendClientAt(int site) throws IOException, InterruptedException {
    try (ClientProcess client =
        new ClientProcess(
            sandbox.createCommandPrefix(CLIENT_NAME), context.cluster.getConfigFile(), site)) {
      Step write = () -> client.writeHotKeys(context.recorder, context.runId);
      write.run(); // Opens the connections.
      CountDownLatch repliesDropped = new CountDownLatch(1);
      Step writeWithoutReplies =
          () -> {
            repliesDropped.await();
            write.run();
          };
      Step suspend =
          () -> {
            try {
              loseRepliesAndSuspend(client, repliesDropped);
            } finally {
              repliesDropped.countDown();
            }
          };
      context.log.recordFault(
          Kind.SUSPEND_CLIENT,
          "at " + context.config.getSite(site).name(),
          site,
          () -> Concurrently.runSteps(List.of(suspend, writeWithoutReplies)));
    }
  }

  private void loseRepliesAndSuspend(ClientProcess client, CountDownLatch repliesDropped)
      throws IOException, InterruptedException {
    Closeable dropRule = sandbox.getFirewall().dropReplies(CLIENT_NAME);
    repliesDropped.countDown();
    Thread.sleep(COMMIT_DELAY);
    // Both rules end before the client resumes, so that it can connect again at once.
    Step resetConnections =
        () -> {
          try (Closeable _ = sandbox.getFirewall().resetConnections(CLIENT_NAME)) {
            dropRule.close();
            Thread.sleep(CLIENT_DURATION);
          }
        };
    sandbox.getSuspender().suspendProcess(CLIENT_NAME, client.getPid(), resetConnections);
  }
}
