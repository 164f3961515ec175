package io.lineal.cluster.wan;

import static io.lineal.cluster.wan.LinkChange.ANY_SITE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.admin.Json;
import io.lineal.config.Address;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/** The client of a {@link WanProxy}'s control port. Sites are identified by ID. */
public final class WanControl {
  private final Address address;

  /** Controls the proxy whose SOCKS port is {@code proxyAddress}. */
  public WanControl(Address proxyAddress) {
    this.address = WanProxy.getControlAddress(proxyAddress);
  }

  /** Cuts every link of {@code site}, in both directions. */
  public void cutSite(int site) throws IOException {
    cutLink(site, ANY_SITE);
  }

  public void cutLink(int firstSite, int secondSite) throws IOException {
    applyBothWays(new LinkChange(firstSite, secondSite, null, null, true));
  }

  public void cutOneWay(int from, int to) throws IOException {
    applyChanges(List.of(new LinkChange(from, to, null, null, true)));
  }

  /** Ends every cut. Delays and bandwidth caps stay. */
  public void heal() throws IOException {
    applyChanges(List.of(new LinkChange(ANY_SITE, ANY_SITE, null, null, false)));
  }

  public void setRoundTrip(int firstSite, int secondSite, Duration roundTrip) throws IOException {
    applyBothWays(new LinkChange(firstSite, secondSite, roundTrip.toNanos() / 2000, null, null));
  }

  /** Caps one direction. {@code bytesPerSecond} = 0 removes the cap. */
  public void setBandwidth(int from, int to, long bytesPerSecond) throws IOException {
    applyChanges(List.of(new LinkChange(from, to, null, bytesPerSecond, null)));
  }

  public List<LinkStatus> getLinks() throws IOException {
    return applyChanges(List.of());
  }

  /** Returns the bytes delivered over all links since the proxy started. */
  public long getForwardedBytes() throws IOException {
    return getLinks().stream().mapToLong(LinkStatus::forwardedBytes).sum();
  }

  /** Applies {@code changes} in order, and returns the resulting state of all links. */
  public List<LinkStatus> applyChanges(List<LinkChange> changes) throws IOException {
    return sendRequest(changes, /* reload= */ false);
  }

  /** Makes the proxy follow the sites that its configuration file has now. */
  public void reloadConfig() throws IOException {
    var _ = sendRequest(List.of(), /* reload= */ true);
  }

  private List<LinkStatus> sendRequest(List<LinkChange> changes, boolean reload)
      throws IOException {
    String request = Json.format(new ControlRequest(LinkReport.FORMAT_VERSION, changes, reload));
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(address.toSocketAddress(), ControlRequest.TIMEOUT_MILLIS);
      socket.setSoTimeout(ControlRequest.TIMEOUT_MILLIS);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      byte[] reply = socket.getInputStream().readNBytes(ControlRequest.MAX_BYTES);
      return Json.parse(reply, LinkReport.class).links();
    } catch (IOException e) {
      throw new IOException(
          "the control request to the WAN proxy at %s failed: %s"
              .formatted(address, e.getMessage()),
          e);
    }
  }

  private void applyBothWays(LinkChange change) throws IOException {
    applyChanges(List.of(change, change.reversed()));
  }
}
