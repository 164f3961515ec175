package io.lineal.queue.ledger;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lineal.queue.ledger.LedgerMessage.Hello;
import io.lineal.queue.ledger.LedgerMessage.Read;
import io.lineal.queue.ledger.Simulation.Bug;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The network of one client. It is worse than TCP: besides breaking connections and leading to the
 * wrong node, it loses, repeats and reorders messages.
 */
final class SimulatedNetwork implements Network {
  private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private final Simulation simulation;

  private SimulatedNetwork(Simulation simulation) {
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
  public void schedule(Duration delay, Runnable task) {
    simulation.schedule(MICROSECONDS.convert(delay), task);
  }

  private final class SimulatedConnection implements Connection {
    private final SimulatedNode node;
    private final int processNumber;
    private final Listener listener;
    private final LedgerSession session;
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
      transmitMessage(
          reply,
          received -> {
            if (!closed) {
              listener.handleInput();
              listener.handleMessage(received);
            }
          });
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
      simulation.schedule(
          delay,
          () -> {
            if (!closed) {
              event.run();
            }
          });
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
    public void confirmIdentity() {}

    @Override
    public void close(String cause) {
      closed = true;
    }
  }
}
