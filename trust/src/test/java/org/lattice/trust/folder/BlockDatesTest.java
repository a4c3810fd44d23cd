package org.lattice.trust.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored domain borrows a blocked host's history up to the block's date. */
class BlockDatesTest {
  private static final String OWN = "a.example";
  private static final String BLOCKED = "b.example";

  @TempDir Path dir;
  private KeysFolder folder;

  @BeforeEach
  void blockOneDomainAndLaterAnother() throws Exception {
    FederationFolders.generate(dir, List.of(OWN), List.of());
    folder = new KeysFolder(FederationFolders.domain(dir, OWN));
    new TrustEditor(folder).setBlocked(BLOCKED, true);
    Files.setLastModifiedTime(folder.blockedFile(), FileTime.fromMillis(5000));
    new TrustEditor(folder).setBlocked("other.example", true);
  }

  @Test
  void aBlockIsNoEarlierThanItsFileReachedThisNode() throws Exception {
    long copied = folder.blockedFile().toFile().lastModified() + Duration.ofDays(1).toMillis();
    Files.setLastModifiedTime(folder.blockedFile(), FileTime.fromMillis(copied));

    assertThat(FileKeyring.open(folder.path()).blockedByMillis(BLOCKED)).isEqualTo(copied);
  }

  @Test
  @ExpectedToFail(value = "95.1: only the file has a date", withExceptions = AssertionError.class)
  void aBlockKeepsItsDateWhenAnotherIsAdded() throws Exception {
    assertThat(FileKeyring.open(folder.path()).blockedByMillis(BLOCKED)).isEqualTo(5000);
  }
}
