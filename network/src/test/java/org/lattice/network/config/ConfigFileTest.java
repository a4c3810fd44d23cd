package org.lattice.network.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFileTest {
  @TempDir Path dir;

  private ConfigFile read(String text) throws Exception {
    return ConfigFile.read(Files.writeString(dir.resolve("a.toml"), text));
  }

  @Test
  void readsValuesAndDefaults() throws Exception {
    ConfigFile file = read("data = " + ConfigFile.quote("a\"b") + "\n[net]\nto = '[::1]:80'\n");
    assertThat(file.path("data")).isEqualTo(dir.resolve("a\"b"));
    assertThat(file.integer("size", 1, 9, 4)).isEqualTo(4);
    assertThat(file.table("net").address("to").getHostString()).isEqualTo("::1");
    file.finish();
  }

  @Test
  void readsAFileAsNotepadSavesIt() throws Exception {
    assertThat(read("\uFEFFa = 'x'\r\nb = 2\r\n").string("a")).isEqualTo("x");
  }

  @Test
  void namesTheLineOfEachKindOfMistake() {
    assertThatThrownBy(() -> read("a = 1\nb = \n")).hasMessageContaining("a.toml:2: ");
    assertThatThrownBy(() -> read("\nsize = 10").integer("size", 1, 9))
        .hasMessageEndingWith("a.toml:2: size must be from 1 to 9");
    assertThatThrownBy(() -> read("\n\nto = 'nowhere'").address("to"))
        .hasMessageEndingWith("a.toml:3: to must look like \"host:port\", not \"nowhere\"");
    assertThatThrownBy(() -> read("[[n]]\nu = 'x'\n\n[[n]]\n").tables("n").get(1).string("u"))
        .hasMessageEndingWith("a.toml:4: n.u is missing; it must be text in quotes");
  }

  @Test
  void refusesAMisspelledKey() throws Exception {
    ConfigFile file = read("[net]\nlistne = 'x'\n");
    assertThat(file.table("net").string("listen", "y")).isEqualTo("y");
    assertThatThrownBy(file::finish)
        .hasMessageEndingWith(
            "a.toml:2: net.listne is not a setting; the settings here are listen");
  }
}
