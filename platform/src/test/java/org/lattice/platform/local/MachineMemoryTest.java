package org.lattice.platform.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.Storage;

class MachineMemoryTest {
  private static final long BOOT = 1_800_000_000;

  private final Path tmpfs = Files.createTempDirectory(Path.of("/dev/shm"), "memory-test");
  private final Path folder;

  MachineMemoryTest(@TempDir Path dir) throws IOException {
    folder = Files.createDirectory(dir.resolve("data"));
  }

  @BeforeEach
  void leaveANumber() throws IOException {
    try (MachineMemory memory = MachineMemory.open(folder, tmpfs, BOOT)) {
      memory.bytes().putLong(0, 7);
    }
  }

  @AfterEach
  void cleanUp() throws IOException {
    MoreFiles.deleteRecursively(tmpfs);
  }

  private long found(Path of, long boot) throws IOException {
    try (MachineMemory memory = MachineMemory.open(of, tmpfs, boot)) {
      return memory.bytes().getLong(0);
    }
  }

  private Path own() throws IOException {
    return MoreFiles.listFiles(tmpfs).getFirst();
  }

  @Test
  void itIsKeptForThatFolderAlone() throws IOException {
    assertThat(found(Files.createDirectory(folder.resolveSibling("other")), BOOT)).isZero();
    assertThat(found(folder, BOOT + 1)).isEqualTo(7);
  }

  @Test
  void itIsClearedOnceTheClockShowsThatTheMachineStoodStill() throws IOException {
    assertThat(found(folder, BOOT + 60)).isZero();
    assertThat(found(folder, BOOT)).isZero();
  }

  @Test
  void itIsClearedForAnotherFolderAtThatPath() throws IOException {
    Files.move(folder, folder.resolveSibling("aside"));
    assertThat(found(Files.createDirectory(folder), BOOT)).isZero();
  }

  @Test
  void itIsClearedAfterAProcessThatHadNone() throws IOException {
    MachineMemory.of(folder, tmpfs.resolve("missing")).close();

    assertThat(found(folder, BOOT)).isZero();
  }

  @Test
  void itIsClearedAfterAProcessThatHadAnother() throws IOException {
    MachineMemory.open(folder, Files.createDirectory(tmpfs.resolve("other")), BOOT).close();

    assertThat(found(folder, BOOT)).isZero();
  }

  @Test
  void thatOfADeletedFolderIsSweptAway() throws IOException {
    int ofOne = MoreFiles.listFiles(own()).size();
    MoreFiles.deleteRecursively(folder);
    found(Files.createDirectory(folder.resolveSibling("other")), BOOT);
    assertThat(MoreFiles.listFiles(own())).hasSize(ofOne);
  }

  @Test
  void aPlaceThatOthersCanWriteIsNotUsed() throws IOException {
    Files.setPosixFilePermissions(own(), PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThatThrownBy(() -> found(folder, BOOT)).hasMessageContaining("not this user's alone");
  }

  @Test
  void withoutATmpfsItEndsWithTheProcess() throws IOException {
    for (int start = 0; start < 2; start++) {
      try (MachineMemory memory = MachineMemory.of(folder, tmpfs.resolve("missing"))) {
        assertThat(memory.bytes().capacity()).isEqualTo(Storage.MEMORY_BYTES);
        assertThat(memory.bytes().getLong(0)).isZero();
        memory.bytes().putLong(0, 7);
      }
    }
  }
}
