package io.lineal.core.partition;

import io.lineal.core.ReplicaSettings;
import io.lineal.core.format.Membership;
import io.lineal.core.format.SiteSet;
import io.lineal.core.format.SlotRange;
import io.lineal.core.message.Message;
import io.lineal.core.message.MessageCodec;
import io.lineal.core.spi.Scheduler;
import io.lineal.core.spi.SlowRequest;
import io.lineal.core.spi.Transport;
import io.lineal.core.spi.Transport.Lane;
import io.lineal.core.tick.TickSchedule;
import io.lineal.protocol.Slots;
import java.util.List;
import java.util.function.Consumer;

/** A replica's settings, clock and network. */
public record ReplicaRuntime(
    ReplicaSettings settings,
    Scheduler scheduler,
    TickSchedule ticks,
    Transport transport,
    Metrics metrics,
    ExpiryClock expiryClock,
    Consumer<SlowRequest> slowRequestListener) {

  private static final int MAX_SMALL_CALL_BYTES = 16 << 10;

  public int getSite() {
    return settings.site();
  }

  /** Returns the active sites of {@code membership}, except this one. */
  public SiteSet getOtherSites(Membership membership) {
    return membership.getActiveSites(settings.configuredSites()).without(getSite());
  }

  /**
   * Like {@link #getOtherSites}, for a {@code membership} from before sites may have been added.
   */
  public SiteSet getPossibleSites(Membership membership) {
    return SiteSet.select(
        site ->
            site != getSite()
                && membership.getMember(site).isActive()
                && !transport.getReplicaNodes(site).isEmpty());
  }

  public SlotRange getSlots() {
    return new SlotRange(
        Slots.getFirstSlot(settings.partition(), settings.partitionCount()),
        Slots.getFirstSlot(settings.partition() + 1, settings.partitionCount()));
  }

  public long getNanos() {
    return scheduler.getNanos();
  }

  /** Returns true once the clock has reached {@code nanos}. Correct across overflow. */
  public boolean hasReached(long nanos) {
    return getNanos() - nanos >= 0;
  }

  public long getDeadlineClockNanos() {
    return scheduler.getDeadlineClock().getNanos();
  }

  /** T2: returns true once the deadline clock has reached {@code deadlineNanos}. */
  public boolean isExpired(long deadlineNanos) {
    return getDeadlineClockNanos() - deadlineNanos >= 0;
  }

  public void send(int node, Message message) {
    byte[] bytes = MessageCodec.encode(message);
    Lane lane =
        switch (message) {
          case Message.StreamBatch _ -> Lane.STREAM;
          // A heartbeat or a handover that overtook pushes would make the standby fetch them again.
          case Message.Push _, Message.Commit _, Message.Heartbeat _, Message.Handover _ ->
              Lane.STREAM;
          // It refers to the entries that were pushed before it.
          case Message.DigestRequest _ -> Lane.STREAM;
          case Message.CopyPage _, Message.MutationPage _, Message.AuditPage _ -> Lane.COPY;
          case Message.LoadRequest _ -> Lane.COPY;
          case Message.Forward _, Message.ForwardReply _ -> selectCallLane(bytes.length);
          case Message.CallProbe _, Message.CallProbeReply _, Message.DigestReply _ -> Lane.CALL;
          case Message.ChangesRequest _, Message.ChangesReply _ -> Lane.CALL;
          default -> Lane.CONTROL;
        };
    transport.send(node, lane, bytes);
  }

  /** Returns true if a forwarded request or a reply of about {@code byteCount} may be sent now. */
  public boolean hasCallCapacity(int node, int byteCount) {
    return transport.hasCapacity(node, selectCallLane(byteCount));
  }

  private static Lane selectCallLane(int byteCount) {
    return byteCount > MAX_SMALL_CALL_BYTES ? Lane.LARGE_CALL : Lane.CALL;
  }

  /** Returns this site's replica nodes, preferred leader first. */
  public List<Integer> getLocalNodes() {
    return transport.getReplicaNodes(getSite());
  }

  /** Returns true if {@code node} is placed here, and {@code otherNode} after it or not at all. */
  public boolean isPreferred(int node, int otherNode) {
    List<Integer> nodes = getLocalNodes();
    int rank = nodes.indexOf(node);
    int otherRank = nodes.indexOf(otherNode);
    return rank >= 0 && (otherRank < 0 || rank < otherRank);
  }

  /** Sends {@code message} to every replica at {@code site} except this one. */
  public void broadcast(int site, Message message) {
    for (int node : transport.getReplicaNodes(site)) {
      if (node != settings.node()) {
        send(node, message);
      }
    }
  }
}
