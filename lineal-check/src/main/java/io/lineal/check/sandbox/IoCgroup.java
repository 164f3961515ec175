package io.lineal.check.sandbox;

import io.lineal.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The cgroup of a sandbox's processes. It limits their requests to single block devices in the
 * kernel's block layer, so a limit also holds for direct and asynchronous I/O.
 */
record IoCgroup(Path directory) {
  private static final Path VERSION_1_ROOT = Path.of("/sys/fs/cgroup/blkio");
  private static final Path VERSION_2_ROOT = Path.of("/sys/fs/cgroup");
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** A limit applies to reads, and separately to writes. */
  enum Unit {
    IOPS,
    BPS
  }

  /** Returns the hierarchy that has the I/O controller, if this process may add a cgroup there. */
  static Optional<Path> findRoot() throws IOException {
    if (Files.exists(VERSION_1_ROOT.resolve("blkio.throttle.read_iops_device"))) {
      return Optional.of(VERSION_1_ROOT).filter(Files::isWritable);
    }
    Path controllers = VERSION_2_ROOT.resolve("cgroup.subtree_control");
    return Files.isWritable(controllers)
            && List.of(Files.readString(controllers).split("\\s", -1)).contains("io")
        ? Optional.of(VERSION_2_ROOT)
        : Optional.empty();
  }

  static Optional<IoCgroup> forSandbox(Path sandboxDirectory) throws IOException {
    return findRoot().map(root -> new IoCgroup(root.resolve(sandboxDirectory.getFileName())));
  }

  /** Creates the cgroup and moves this process into it. Its later children inherit that. */
  void createAndJoin() throws IOException {
    Files.createDirectory(directory);
    Files.writeString(getProcessFile(), "0");
  }

  /**
   * Replaces a limit of {@code device}, which has the form {@code MAJOR:MINOR}.
   *
   * @param rate operations or bytes per second; 0 for no limit
   */
  void setLimit(String device, Unit unit, int rate) throws IOException {
    for (String direction : List.of("read", "write")) {
      String setting =
          isVersion1()
              ? Integer.toString(rate)
              : direction.charAt(0) + getName(unit) + "=" + (rate == 0 ? "max" : rate);
      Files.writeString(getLimitFile(direction, unit), device + " " + setting);
    }
  }

  /**
   * Waits until the processes have exited, and deletes the cgroup. It removes all limits first,
   * because a process that waits for a disk survives SIGKILL.
   */
  void delete() throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    Polling.Condition isEmpty =
        () -> {
          removeLimits();
          return Files.readString(getProcessFile()).isBlank();
        };
    if (!Polling.waitUntil(EXIT_TIMEOUT, isEmpty)) {
      throw new IOException("the cgroup %s still has processes".formatted(directory));
    }
    Files.delete(directory);
  }

  private void removeLimits() throws IOException {
    for (Unit unit : Unit.values()) {
      for (String line : Files.readAllLines(getLimitFile("read", unit))) {
        setLimit(line.substring(0, line.indexOf(' ')), unit, 0);
      }
    }
  }

  private Path getLimitFile(String direction, Unit unit) {
    return directory.resolve(
        isVersion1()
            ? "blkio.throttle.%s_%s_device".formatted(direction, getName(unit))
            : "io.max");
  }

  private Path getProcessFile() {
    return directory.resolve("cgroup.procs");
  }

  private boolean isVersion1() {
    return directory.startsWith(VERSION_1_ROOT);
  }

  private static String getName(Unit unit) {
    return unit.name().toLowerCase(Locale.ROOT);
  }
}
