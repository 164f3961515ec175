package io.lineal.verify;

import io.lineal.protocol.SlotDigests;
import io.lineal.status.DigestProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The result of comparing the digests that the replicas of a partition compute for each slot.
 *
 * @param remainingSlots the slots that must be compared key by key
 * @param equalKeyCount the keys of the other slots
 */
record SlotComparison(BitSet remainingSlots, long equalKeyCount) {
  /**
   * Leaves every slot to the comparison by key if a replica refuses, as one of 0.2.1 does, or once
   * writes have changed most slots.
   */
  static SlotComparison compareSlots(
      List<ComparedReplica> replicas, int firstSlot, int endSlot, Throttle throttle)
      throws InterruptedException {
    List<SlotDigests> digests = fetchDigests(replicas, endSlot - firstSlot, throttle);
    BitSet remainingSlots = new BitSet();
    long equalKeyCount = 0;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      int index = slot - firstSlot;
      if (digests.stream().mapToLong(each -> each.recordHashes()[index]).distinct().count() == 1) {
        equalKeyCount += digests.getFirst().keyCounts()[index];
      } else {
        remainingSlots.set(slot);
      }
    }
    return new SlotComparison(remainingSlots, equalKeyCount);
  }

  /** Returns the digests of all replicas, or of none. */
  private static List<SlotDigests> fetchDigests(
      List<ComparedReplica> replicas, int slotCount, Throttle throttle)
      throws InterruptedException {
    String id = UUID.randomUUID().toString();
    List<SlotDigests> digests = new ArrayList<>();
    List<ComparedReplica> unfinished = replicas;
    while (!unfinished.isEmpty()) {
      List<CompletableFuture<DigestProgress>> requests =
          unfinished.stream()
              .map(replica -> replica.continueSlotDigests(id, "", throttle.getKeysPerStep()))
              .toList();
      List<ComparedReplica> remaining = new ArrayList<>();
      long keyCount = 0;
      for (int index = 0; index < requests.size(); index++) {
        DigestProgress progress;
        try {
          progress = requests.get(index).join();
        } catch (CompletionException _) {
          return List.of();
        }
        if (progress.digests() != null) {
          digests.add(progress.digests());
        } else if (progress.mutationCount() > slotCount) {
          return List.of();
        } else {
          remaining.add(unfinished.get(index));
        }
        keyCount = Math.max(keyCount, progress.keyCount());
      }
      throttle.waitForKeys(Math.toIntExact(keyCount));
      unfinished = remaining;
    }
    return digests;
  }
}
