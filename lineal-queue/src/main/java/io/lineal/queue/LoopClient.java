package io.lineal.queue;

import io.lineal.net.HostResolver;
import io.lineal.queue.ledger.FenceChecker;
import io.lineal.queue.ledger.LedgerClient;
import io.lineal.queue.ledger.ReachableNodes;
import io.lineal.queue.net.SocketNetwork;
import io.lineal.security.NodeTls;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link LedgerClient} and a {@link FenceChecker} on an event loop, which any thread may use. */
final class LoopClient {
  private final EventLoop loop;
  private final OwnerThread loopThread;
  private final LedgerClient client;
  private final FenceChecker fenceChecker;

  /** Starts to connect to the members of the queue of {@code site}. */
  LoopClient(
      EventLoop loop,
      SiteRecord site,
      Supplier<QueueMembership> membership,
      HostResolver resolver,
      @Nullable NodeTls tls) {
    this.loop = loop;
    loopThread = new OwnerThread(loop);
    client =
        new LedgerClient(
            new SocketNetwork(loop, resolver, tls),
            site::createHello,
            () ->
                membership.get().listAddresses().stream()
                    .map(QueueNodeAddress::getQueueNodeId)
                    .toList());
    fenceChecker = new FenceChecker(new SocketNetwork(loop, resolver, tls), site::createHello);
    loopThread.execute(client::start);
  }

  ReachableNodes getReachableNodes() {
    return client.getReachableNodes();
  }

  /** Runs {@code action} on the loop: inside this call if that is the calling thread. */
  void dispatch(Consumer<LedgerClient> action) {
    if (loop.inEventLoop()) {
      action.accept(client);
    } else {
      loopThread.execute(() -> action.accept(client));
    }
  }

  /** Only an action of {@link #dispatch} may use the result. */
  FenceChecker getFenceChecker() {
    return fenceChecker;
  }

  void close() {
    dispatch(
        _ -> {
          client.close();
          fenceChecker.close();
        });
  }

  /** The result never completes if the loop has stopped. */
  <T> CompletableFuture<T> submit(Function<LedgerClient, CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(client).thenComposeAsync(operation, loopThread);
  }
}
