package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.BackupFile;
import org.lattice.node.api.Program.Events;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/**
 * A restore gives lost versions' numbers to new entries. No stream may mistake one for the other.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredStreamTest {
  private static final String PAD = "conversations/a.test/pad";
  private static final String DIVERGED = "event: end data: {'cause':'diverged'}";

  @Test
  void resumingFromALostVersionDivergesAndFromANewOneGoesOn(@TempDir Path dir) throws Exception {
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")))) {
      LocalDomain domain = federation.domain("a.test");
      Program alice = Program.signUp(domain, "alice");
      alice.call("POST conversations", "{'name':'pad'}").ok();
      var backup = new ByteArrayOutputStream();
      domain.admin().backup(backup);
      post(alice, 5, "lost");
      assertThat(firstEvent(alice, "6")).startsWith("id: 6 event: ready");

      restore(domain, backup.toByteArray());
      post(alice, 1, "new");
      assertThat(firstEvent(alice, "6")).isEqualTo(DIVERGED);
      post(alice, 7, "new");
      assertThat(firstEvent(alice, "6")).isEqualTo(DIVERGED);
      assertThat(firstEvent(alice, "2")).isEqualTo(DIVERGED);

      String second;
      try (Events events = alice.follow(PAD + "/events", "Last-Event-ID", "1")) {
        assertThat(events.next()).startsWith("id: 1 event: ready");
        String change = nextChange(events);
        assertThat(change).contains("'version':2,", "new");
        second = change.substring("id: ".length(), change.indexOf(" event:"));
      }
      Program moved = alice.through(domain.urls().getLast());
      try (Events events = moved.follow(PAD + "/events", "Last-Event-ID", second)) {
        assertThat(nextChange(events)).contains("'version':3,");
      }

      restore(domain, backup.toByteArray());
      post(alice, 9, "newer");
      assertThat(firstEvent(alice, second)).isEqualTo(DIVERGED);
    }
  }

  /** Told that they were removed, a program would not read the conversation again. */
  @Test
  void itDivergesForANewcomerToo(@TempDir Path dir) throws Exception {
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")))) {
      LocalDomain domain = federation.domain("a.test");
      Program alice = Program.signUp(domain, "alice");
      Program bob = Program.signUp(domain, "bob");
      String first = alice.call("POST conversations", "{'name':'pad','text':'x'}").at("/message");
      alice.call("DELETE " + PAD + "/messages/" + first + "?version=1").ok();
      alice.call("PUT " + PAD + "/participants/" + bob.address(), "{'role':'reader'}").ok();
      assertThat(bob.call("GET " + PAD + "?version=1").status()).isEqualTo(403);
      var backup = new ByteArrayOutputStream();
      domain.admin().backup(backup);
      post(alice, 2, "lost");

      restore(domain, backup.toByteArray());
      post(alice, 1, "new");

      assertThat(firstEvent(bob, "4")).isEqualTo(DIVERGED);
      assertThat(firstEvent(bob, "5")).isEqualTo(DIVERGED);
    }
  }

  /** Without old data, so that versions are lost. */
  private static void restore(LocalDomain domain, byte[] backup) throws Exception {
    domain.nodes().forEach(node -> node.process().kill());
    for (LocalNode node : domain.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      BackupFile.restore(node.config(), new ByteArrayInputStream(backup), true);
      node.process().start();
    }
    for (LocalNode node : domain.nodes()) {
      node.awaitReady();
    }
  }

  private static void post(Program user, int count, String text) throws Exception {
    for (int i = 0; i < count; i++) {
      user.call("POST " + PAD + "/messages", "{'text':'%s'}".formatted(text)).ok();
    }
  }

  private static String firstEvent(Program user, String last) throws Exception {
    try (Events events = user.follow(PAD + "/events", "Last-Event-ID", last)) {
      return nextExcept(events, "event: status");
    }
  }

  private static String nextChange(Events events) throws Exception {
    return nextExcept(events, "event: (status|ready)");
  }

  private static String nextExcept(Events events, String pattern) throws Exception {
    String event = events.next();
    return event.matches(".*" + pattern + ".*") ? nextExcept(events, pattern) : event;
  }
}
