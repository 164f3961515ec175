package io.lineal.queue.ledger;

import io.lineal.queue.journal.EntryAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The ledger chain of a simulated log, and the invariants on what its clients are told. */
final class LogModel {
  static final String STALE_CONFIRMATION = "a fence check confirmed a recovered ledger";

  private static final class Ledger {
    long committedCount;
    long lowestRecoveredCount = Long.MAX_VALUE;

    /** The count that ended this ledger in the chain, or -1 while it is the last. */
    long finalCount = -1;
  }

  /** The first violation of an invariant. */
  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  private final Simulation simulation;
  private final List<Ledger> ledgers = new ArrayList<>(List.of(new Ledger()));
  private EntryAddress trimPoint = new EntryAddress(0, 0);
  private long uncommittedSurvivorCount;
  private long confirmedCheckCount;
  private long supersededCheckCount;

  LogModel(Simulation simulation) {
    this.simulation = simulation;
  }

  static ByteBuffer createBody(EntryAddress address) {
    return ByteBuffer.allocate(16).putLong(0, address.ledgerId()).putLong(8, address.entryId());
  }

  int getLastLedgerId() {
    return ledgers.size() - 1;
  }

  long getUncommittedSurvivorCount() {
    return uncommittedSurvivorCount;
  }

  /** The compare-and-set of an open. Returns false if another opener was first. */
  boolean tryEndLedger(int ledgerId, long entryCount) {
    if (ledgerId != getLastLedgerId()) {
      return false;
    }
    ledgers.getLast().finalCount = entryCount;
    uncommittedSurvivorCount += entryCount - ledgers.getLast().committedCount;
    ledgers.add(new Ledger());
    return true;
  }

  /** Has no effect for a writer whose ledger is no longer the last. */
  void trimLog(EntryAddress address) {
    if (address.ledgerId() == getLastLedgerId() && trimPoint.isBefore(address)) {
      trimPoint = address;
      for (SimulatedNode node : simulation.nodes) {
        simulation.schedule(simulation.drawLatency(), () -> node.trimPoint = trimPoint);
      }
    }
  }

  /** Returns the untrimmed entries that are committed, or that a recovery has put in the chain. */
  List<EntryAddress> listReadableEntries() {
    List<EntryAddress> addresses = new ArrayList<>();
    for (int id = (int) trimPoint.ledgerId(); id < ledgers.size(); id++) {
      long count = Math.max(ledgers.get(id).committedCount, ledgers.get(id).finalCount);
      for (long entryId = getFirstEntryId(id); entryId < count; entryId++) {
        addresses.add(new EntryAddress(id, entryId));
      }
    }
    return addresses;
  }

  private long getFirstEntryId(int ledgerId) {
    return ledgerId == trimPoint.ledgerId() ? trimPoint.entryId() : 0;
  }

  void checkCommit(int ledgerId, long entryId) {
    Ledger ledger = ledgers.get(ledgerId);
    requireTrue(entryId >= ledger.committedCount, "a commit was reported twice", ledgerId, entryId);
    requireTrue(
        entryId < ledger.lowestRecoveredCount, "a fenced writer committed", ledgerId, entryId);
    checkMajority(ledgerId, ledger.committedCount, entryId + 1);
    ledger.committedCount = entryId + 1;
  }

  void checkRecovery(int ledgerId, long entryCount) {
    Ledger ledger = ledgers.get(ledgerId);
    requireTrue(
        entryCount >= ledger.committedCount,
        "a recovery lost a committed entry",
        ledgerId,
        entryCount);
    checkMajority(ledgerId, ledger.committedCount, entryCount);
    ledger.lowestRecoveredCount = Math.min(ledger.lowestRecoveredCount, entryCount);
  }

  /** Returns the callback for a fence check of {@code ledgerId} that is called now. */
  Runnable startFenceCheck(int ledgerId) {
    boolean hasSuccessor = ledgers.get(ledgerId).lowestRecoveredCount != Long.MAX_VALUE;
    supersededCheckCount += hasSuccessor ? 1 : 0;
    return () -> {
      confirmedCheckCount++;
      requireTrue(!hasSuccessor, STALE_CONFIRMATION, ledgerId, -1);
    };
  }

  long getConfirmedCheckCount() {
    return confirmedCheckCount;
  }

  /** Returns the fence checks that were called after a recovery of their ledger had ended. */
  long getSupersededCheckCount() {
    return supersededCheckCount;
  }

  void checkRead(EntryAddress first, List<StoredEntry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      EntryAddress address = new EntryAddress(first.ledgerId(), first.entryId() + index);
      requireTrue(
          Arrays.equals(entries.get(index).copyBody(), createBody(address).array()),
          "a read returned other bytes",
          address.ledgerId(),
          address.entryId());
    }
  }

  private void checkMajority(int ledgerId, long firstEntryId, long endEntryId) {
    for (long entryId = firstEntryId; entryId < endEntryId; entryId++) {
      EntryAddress address = new EntryAddress(ledgerId, entryId);
      long copyCount = simulation.nodes.stream().filter(node -> node.hasStored(address)).count();
      requireTrue(
          copyCount > simulation.nodes.size() / 2,
          "an entry is durable on no majority",
          ledgerId,
          entryId);
    }
  }

  /** Throws from an event of its own, because a future would swallow the exception. */
  private void requireTrue(boolean condition, String violation, long ledgerId, long entryId) {
    if (!condition) {
      simulation.schedule(
          0,
          () -> {
            throw new Violation(violation + ": " + new EntryAddress(ledgerId, entryId));
          });
    }
  }
}
