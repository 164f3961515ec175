package io.lineal.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskStampTest {
  @TempDir Path directory;

  private DiskStamp createStamp(String... deviceIds) {
    return new DiskStamp(directory.resolve("stamp"), List.of(directory), Set.of(deviceIds));
  }

  @Test
  void sameFilesOnAnotherDeviceAreACopy() throws IOException {
    createStamp("a", "b").renew(true);

    assertThat(createStamp("c").readState()).isEqualTo(DiskState.COPIED);
    assertThat(createStamp("b", "c").readState()).isEqualTo(DiskState.ORIGINAL);
    assertThat(createStamp().readState()).isEqualTo(DiskState.ORIGINAL);
  }

  @Test
  void stampWithoutADeviceMatchesAny() throws IOException {
    createStamp().renew(true);

    assertThat(createStamp("a").readState()).isEqualTo(DiskState.ORIGINAL);
  }

  @Test
  void backupOfAStoppedNodeIsACopyOnceTheNodeHasRunAgain() throws IOException {
    createStamp().renew(false);
    byte[] backup = Files.readAllBytes(directory.resolve("stamp"));
    createStamp().renew(true);

    Files.write(directory.resolve("stamp"), backup);

    assertThat(createStamp().readState()).isEqualTo(DiskState.COPIED);
  }

  @Test
  void findsTheDisksBelowALogicalVolume() throws IOException {
    Path partition = Files.createDirectories(directory.resolve("nvme0n1/nvme0n1p2"));
    Files.writeString(partition.resolve("partition"), "2\n");
    Files.writeString(directory.resolve("nvme0n1/wwid"), "eui.01\n");
    Files.writeString(
        Files.createDirectories(directory.resolve("sda/device")).resolve("wwid"), "naa.02\n");
    Files.writeString(Files.createDirectories(directory.resolve("vda")).resolve("serial"), "");
    Path members = Files.createDirectories(directory.resolve("dm-0/slaves"));
    for (Path member : List.of(partition, directory.resolve("sda"), directory.resolve("vda"))) {
      Files.createSymbolicLink(members.resolve(member.getFileName()), member);
    }

    assertThat(BlockDevices.readDiskIds(directory.resolve("dm-0")))
        .containsExactlyInAnyOrder("eui.01", "naa.02");
    assertThat(BlockDevices.readDiskIds(directory.resolve("absent"))).isEmpty();
  }
}
