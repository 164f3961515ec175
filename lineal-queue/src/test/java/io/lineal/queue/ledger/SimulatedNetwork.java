package io.lineal.queue.ledger;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lineal.net.PacedLoop;
import io.lineal.queue.ledger.LedgerMessage.CheckFences;
import io.lineal.queue.ledger.LedgerMessage.FenceVerdicts;
import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.Simulation.Bug;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The network of one client. It is worse than TCP: besides breaking connections and leading to the
 * wrong node, it loses, repeats and reorders messages.
 */
final class SimulatedNetwork implements Network, PacedLoop {
  static final long CYCLE_NANOS = MICROSECONDS.toNanos(700);
  private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private final Simulation simulation;

  boolean isAlwaysPaced;
  long meanRoundTripNanos;

  /** The events that are due while the client is frozen, or null while it runs. */
  private @Nullable List<Runnable> heldEvents;

  private long freezeTime;
  private long totalFrozenTime;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  static LedgerClient startClient(Simulation simulation) {
    LedgerClient client =
        new LedgerClient(
            new SimulatedNetwork(simulation),
            SimulatedNetwork::createHello,
            simulation::getEnsemble);
    client.start();
    return client;
  }

  FenceChecker createFenceChecker() {
    return new FenceChecker(this, SimulatedNetwork::createHello);
  }

  /** Stops the client's clock and holds its events, as a pause of its virtual machine does. */
  void freeze() {
    if (heldEvents == null) {
      heldEvents = new ArrayList<>();
      freezeTime = simulation.getTime();
    }
  }

  /** Runs the held events in a random order. */
  void resume() {
    List<Runnable> events = heldEvents;
    if (events != null) {
      heldEvents = null;
      totalFrozenTime += simulation.getTime() - freezeTime;
      Collections.shuffle(events, simulation.random);
      events.forEach(Runnable::run);
    }
  }

  private void runOnClient(Runnable event) {
    if (heldEvents == null) {
      event.run();
    } else {
      heldEvents.add(event);
    }
  }

  private static Hello createHello(String nodeId) {
    return new Hello("cluster", "site", new UUID(1, 1), nodeId);
  }

  @Override
  public Connection connect(String nodeId, Listener listener) {
    boolean isAddressStale = simulation.random.nextDouble() < 4 * simulation.faultRate;
    SimulatedNode node =
        isAddressStale
            ? simulation.drawElement(simulation.nodes)
            : simulation.drawElement(
                Stream.concat(simulation.nodes.stream(), simulation.supersededNodes.stream())
                    .filter(candidate -> candidate.id.equals(nodeId))
                    .toList());
    SimulatedConnection connection = new SimulatedConnection(nodeId, node, listener);
    if (node.running) {
      connection.reportEvent(simulation.drawLatency(), listener::handleOpened);
    } else {
      connection.reportClosed(node.silentWhenDown ? Simulation.SECOND : simulation.drawLatency());
    }
    return connection;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable runUnlessCancelled =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    simulation.schedule(MICROSECONDS.convert(delay), () -> runOnClient(runUnlessCancelled));
    return () -> isCancelled.set(true);
  }

  @Override
  public long getNanos() {
    return MICROSECONDS.toNanos(simulation.getTime() - totalFrozenTime);
  }

  @Override
  public PacedLoop getLoop() {
    return this;
  }

  /** Unless {@link #isAlwaysPaced}, the loop is paced for ten cycles at a time. */
  @Override
  public boolean isPaced() {
    return isAlwaysPaced || (simulation.pacesLoops && getNanos() / (10 * CYCLE_NANOS) % 2 == 0);
  }

  @Override
  public void runAtCycleStart(Runnable task) {
    schedule(Duration.ofNanos(isPaced() ? CYCLE_NANOS - getNanos() % CYCLE_NANOS : 0), task);
  }

  @Override
  public void setReplyAwaited(boolean awaited) {}

  @Override
  public void recordRoundTrip(long meanNanos) {
    meanRoundTripNanos = meanNanos;
  }

  private final class SimulatedConnection implements Connection {
    private final SimulatedNode node;
    private final int processNumber;
    private final Listener listener;
    private final LedgerSession session;
    private long lastSentRound;
    private @Nullable FenceVerdicts cachedReply;
    private boolean closed;

    SimulatedConnection(String expectedNodeId, SimulatedNode node, Listener listener) {
      this.node = node;
      this.listener = listener;
      processNumber = node.processNumber;
      Executor readThread = task -> node.schedule(simulation.drawLatency(), task);
      String claimedId = simulation.bug == Bug.IDENTITY_NOT_CHECKED ? expectedNodeId : node.id;
      session =
          new LedgerSession(
              createHello(claimedId),
              () -> Map.copyOf(node.diskIds),
              node,
              readThread,
              readThread,
              this::sendReply);
    }

    @Override
    public void send(LedgerMessage message) {
      if (message instanceof CheckFences request) {
        lastSentRound = request.round();
      }
      if (simulation.bug == Bug.RECOVERY_READ_DOES_NOT_FENCE && message instanceof Read read) {
        transmitMessage(
            new Read(read.operationId(), read.first(), read.maxCount(), read.maxBytes(), false),
            this::handleRequest);
      } else {
        transmitMessage(message, this::handleRequest);
      }
    }

    /** A request can arrive after the client has closed the connection. */
    private void handleRequest(LedgerMessage request) {
      if (node.processNumber != processNumber) {
        if (!node.silentWhenDown) {
          reportClosed(simulation.drawLatency());
        }
        return;
      }
      try {
        session.handleMessage(request);
      } catch (IOException refused) {
        reportClosed(simulation.drawLatency());
      }
    }

    private void sendReply(LedgerMessage reply) {
      if (!session.isWelcomeCurrent()) {
        reportClosed(simulation.drawLatency());
        return;
      }
      transmitMessage(reply, received -> runOnClient(() -> receiveReply(received)));
    }

    private void receiveReply(LedgerMessage reply) {
      if (!closed) {
        listener.handleInput();
        listener.handleMessage(
            reply instanceof FenceVerdicts verdicts ? plantBug(verdicts) : reply);
      }
    }

    private FenceVerdicts plantBug(FenceVerdicts reply) {
      FenceVerdicts previous = Objects.requireNonNullElse(cachedReply, reply);
      cachedReply = reply;
      return switch (simulation.bug) {
        case VERDICT_COUNTS_FOR_NEXT_ROUND ->
            new FenceVerdicts(reply.operationId() + 1, reply.ledgerIds(), reply.verdicts());
        case ROUND_NUMBER_REUSED ->
            new FenceVerdicts(lastSentRound, reply.ledgerIds(), reply.verdicts());
        case VERDICT_CACHED ->
            new FenceVerdicts(reply.operationId(), previous.ledgerIds(), previous.verdicts());
        case null, default -> reply;
      };
    }

    private void transmitMessage(LedgerMessage message, Consumer<LedgerMessage> receiver) {
      if (simulation.drawFault() && simulation.random.nextInt(4) == 0) {
        reportClosed(simulation.drawLatency());
      }
      int copyCount = simulation.drawFault() ? simulation.random.nextInt(3) : 1;
      for (int copy = 0; copy < copyCount; copy++) {
        simulation.schedule(simulation.drawLatency(), () -> receiver.accept(copyMessage(message)));
      }
    }

    private static LedgerMessage copyMessage(LedgerMessage message) {
      ByteBuf frame = LedgerMessageCodec.encode(message, ALLOCATOR);
      try {
        return LedgerMessageCodec.decode(frame.skipBytes(Integer.BYTES));
      } catch (IOException e) {
        throw new IllegalStateException(e);
      } finally {
        frame.release();
      }
    }

    void reportEvent(long delay, Runnable event) {
      Runnable runUnlessClosed =
          () -> {
            if (!closed) {
              event.run();
            }
          };
      simulation.schedule(delay, () -> runOnClient(runUnlessClosed));
    }

    void reportClosed(long delay) {
      reportEvent(
          delay,
          () -> {
            closed = true;
            listener.handleClosed();
          });
    }

    @Override
    public void markIdentityVerified() {}

    @Override
    public void close(String cause) {
      closed = true;
    }
  }
}
