package io.lineal.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Finds out which process owns an IPv4 TCP socket, from Linux's /proc. */
final class SocketOwners {
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int INODE_COLUMN = 9;

  private SocketOwners() {}

  /** Returns true if {@code process} has a socket that is bound to {@code port}. */
  static boolean ownsPort(ProcessHandle process, int port) throws IOException {
    String portSuffix = String.format(Locale.ROOT, ":%04X", port);
    List<String> socketNames =
        Files.readAllLines(Path.of("/proc/net/tcp")).stream()
            .map(line -> line.strip().split(" +", -1))
            .filter(columns -> columns[LOCAL_ADDRESS_COLUMN].endsWith(portSuffix))
            .map(columns -> "socket:[" + columns[INODE_COLUMN] + "]")
            .toList();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid(), "fd"))) {
      for (Path descriptor : descriptors.toList()) {
        if (socketNames.contains(readTarget(descriptor))) {
          return true;
        }
      }
    }
    return false;
  }

  private static String readTarget(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (NoSuchFileException closedMeanwhile) {
      return "";
    }
  }
}
