package io.lineal.check.sandbox;

import static io.lineal.check.sandbox.Programs.runProgram;

import io.lineal.cluster.fault.Concurrently.Step;
import io.lineal.config.NodeConfig;
import io.lineal.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Gives each node an ext4 file system on a loop device, and makes those disks fail. */
public final class Disks {
  /** The image is a sparse file. */
  private static final String DISK_SIZE = "4G";

  private static final Duration REFILL_INTERVAL = Duration.ofMillis(50);

  private final Path directory;
  private final IoCgroup cgroup;

  Disks(Path sandboxDirectory, List<NodeConfig> nodes) throws IOException {
    directory = sandboxDirectory.resolve("disks");
    cgroup = IoCgroup.forSandbox(sandboxDirectory).orElseThrow();
    cgroup.createAndJoin();
    for (NodeConfig node : nodes) {
      mountDisk(node);
    }
  }

  /** The data directory is a subdirectory of the disk, so that it has only the node's files. */
  private void mountDisk(NodeConfig node) throws IOException {
    Path mountPoint = Files.createDirectories(getMountPoint(node));
    Path image = directory.resolve(node.name() + ".img");
    runProgram("truncate", "--size", DISK_SIZE, image);
    runProgram("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_journal_init=1", image);
    runProgram("mount", "-o", "loop,noinit_itable", image, mountPoint);
    PrivateFiles.prepareDirectory(mountPoint.resolve("data"));
    Files.createDirectories(node.dataDirectory());
    runProgram("mount", "--bind", mountPoint.resolve("data"), node.dataDirectory());
  }

  /** Occupies all free space for {@code duration}, also any that the node frees meanwhile. */
  public void fillDisk(NodeConfig node, Duration duration)
      throws IOException, InterruptedException {
    Path filler = Files.createFile(getMountPoint(node).resolve("filler"));
    FileStore disk = Files.getFileStore(filler);
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try {
      while (System.nanoTime() - deadlineNanos < 0) {
        if (disk.getUsableSpace() > 0) {
          extendFile(filler, disk);
        }
        Thread.sleep(REFILL_INTERVAL);
      }
    } finally {
      Files.delete(filler);
    }
  }

  /** Allows {@code iops} reads and as many writes per second while {@code step} runs. */
  public void limitDisk(NodeConfig node, int iops, Step step)
      throws IOException, InterruptedException {
    runWithLimit(node, IoCgroup.Unit.IOPS, iops, step);
  }

  /** Completes no read or write while {@code step} runs. None of them fails. */
  public void hangDisk(NodeConfig node, Step step) throws IOException, InterruptedException {
    // At this limit, a single sector takes 256 s. Cgroup v2 rejects a limit of 1.
    runWithLimit(node, IoCgroup.Unit.BPS, 2, step);
  }

  private void runWithLimit(NodeConfig node, IoCgroup.Unit unit, int rate, Step step)
      throws IOException, InterruptedException {
    String device = runProgram("mountpoint", "--fs-devno", getMountPoint(node));
    cgroup.setLimit(device, unit, rate);
    try {
      step.run();
    } finally {
      cgroup.setLimit(device, unit, 0);
    }
  }

  private static void extendFile(Path file, FileStore disk) throws IOException {
    try {
      runProgram("fallocate", "--length", DISK_SIZE, file);
    } catch (IOException e) {
      // The disk is smaller than that length, and ext4 keeps the blocks that it has allocated.
      if (Files.size(file) == 0 && disk.getUsableSpace() > 0) {
        throw e;
      }
    }
  }

  private Path getMountPoint(NodeConfig node) {
    return directory.resolve(node.name());
  }
}
