package org.lattice.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.http.AuditLog.Event;

class AuditLogTest {
  private static final InetAddress SOURCE = InetAddress.getLoopbackAddress();

  @TempDir Path dir;

  @Test
  void noValueCanBeginALineOrMakeALongOne() throws IOException {
    Path file = dir.resolve("audit.log");
    String odd = "a\"}\n{\u2028\u0085é";
    new AuditLog("a.test", 1, file)
        .line(Event.EXPORT, SOURCE, null)
        .with("odd", odd)
        .with("long", "x".repeat(5000))
        .write();

    String text = Files.readString(file);
    assertThat(text).matches("[ -~]{1,600}\n");
    assertThat(Json.MAPPER.readTree(text).get("odd").asString()).isEqualTo(odd);
  }

  @Test
  void aFileThatIsMovedAwayIsBegunAgain() throws IOException {
    Path file = dir.resolve("audit.log");
    AuditLog log = new AuditLog("a.test", 1, file);
    log.line(Event.SIGN_IN, SOURCE, null).write();
    Files.move(file, dir.resolve("audit.log.1"));
    log.line(Event.SIGN_OUT, SOURCE, null).write();

    assertThat(Files.readAllLines(file)).singleElement().asString().contains("sign_out");
  }

  @Test
  void aFloodOfRefusalsIsThinnedAndCountedButHidesNothingElse() throws Exception {
    Path file = dir.resolve("audit.log");
    AuditLog log = new AuditLog("a.test", 1, file);
    for (int i = 0; i < 1000; i++) {
      log.line(Event.SECRET_REFUSED, SOURCE, null).write();
      log.line(Event.DOWNLOAD, SOURCE, "dana").write();
    }
    Thread.sleep(1100);
    log.line(Event.SECRET_REFUSED, SOURCE, null).write();

    var lines = Files.readAllLines(file).stream().map(Json.MAPPER::readTree).toList();
    assertThat(lines).filteredOn(line -> line.has("operator")).hasSize(1000);
    assertThat(lines).hasSizeLessThan(1500);
    assertThat(lines.stream().mapToInt(line -> line.path("count").asInt(1)).sum()).isEqualTo(2001);
  }

  @Test
  void aFileThatCannotBeWrittenIsNamedAtTheStart() {
    assertThatThrownBy(new AuditLog("a.test", 1, dir.resolve("no/audit.log"))::check)
        .hasMessageContaining("no/audit.log");
  }
}
