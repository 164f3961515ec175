package io.lineal.queue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the IDs that disks have outside their contents, which a block-level copy cannot keep. */
final class BlockDevices {
  private static final Path DEVICES_BY_NUMBER = Path.of("/sys/dev/block");

  /** Of NVMe, SCSI, virtio and loop devices. Unlike a device number, each survives a reboot. */
  private static final List<String> ID_ATTRIBUTES =
      List.of("wwid", "device/wwid", "serial", "loop/backing_file");

  private BlockDevices() {}

  /** Returns the IDs of the disks that hold {@code path}, or none if Linux reports none. */
  static Set<String> findDiskIds(Path path) throws IOException {
    long deviceNumber = (Long) Files.getAttribute(path, "unix:dev");
    long major = (deviceNumber >>> 8) & 0xfff;
    long minor = (deviceNumber & 0xff) | ((deviceNumber >>> 12) & 0xfff00);
    return readDiskIds(DEVICES_BY_NUMBER.resolve(major + ":" + minor));
  }

  /** {@code device} is the sysfs directory of a disk, a partition, a logical volume or an array. */
  static Set<String> readDiskIds(Path device) throws IOException {
    if (Files.exists(device.resolve("partition"))) {
      return readDiskIds(device.resolve("..").toRealPath());
    }
    Set<String> ids = new HashSet<>();
    ID_ATTRIBUTES.stream()
        .flatMap(name -> readAttribute(device.resolve(name)).stream())
        .forEach(ids::add);
    Path members = device.resolve("slaves");
    if (Files.isDirectory(members)) {
      for (Path member : MoreFiles.listFiles(members)) {
        ids.addAll(readDiskIds(member));
      }
    }
    return ids;
  }

  private static Optional<String> readAttribute(Path file) {
    try {
      return Files.readString(file, ISO_8859_1)
          .lines()
          .map(String::strip)
          .filter(id -> !id.isEmpty())
          .findFirst();
    } catch (IOException unsupported) {
      return Optional.empty();
    }
  }
}
