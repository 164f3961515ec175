package io.lineal.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.config.StorageNodeConfig;
import io.lineal.protocol.wire.HelloFrame;
import io.lineal.protocol.wire.MalformedFrameException;
import io.lineal.server.net.NativeListener;
import io.lineal.server.net.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NativeConnectionLimitTest {
  private static final int MAX_CONNECTION_COUNT = 10;
  private static final String CREDENTIAL_CHECK = "the credential was checked";

  /** The counts fill the clients' share of the port, and the whole port. */
  @ParameterizedTest
  @ValueSource(ints = {8, 2 * MAX_CONNECTION_COUNT})
  void silentConnectionsDoNotExcludeAClient(int silentCount) throws IOException {
    StorageNodeConfig node =
        TestConfigs.create(Path.of("unused"), 1, 1, 1).getStorageNodes().getFirst();
    Shard shard = new Shard("listener", Duration.ZERO);
    List<WireClient> clients = new ArrayList<>();
    try (NativeListener _ =
        NativeListener.bind(
            node.getNativeAddress(),
            null,
            shard,
            MAX_CONNECTION_COUNT,
            (_, _) -> {
              throw new MalformedFrameException(CREDENTIAL_CHECK);
            })) {
      while (clients.size() <= silentCount) {
        clients.add(new WireClient(node));
      }
      clients.getLast().send(HelloFrame.forClient(0));

      assertThat(clients.getLast().receiveFinalError()).contains(CREDENTIAL_CHECK);
    } finally {
      for (WireClient client : clients) {
        client.close();
      }
      shard.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
  }
}
