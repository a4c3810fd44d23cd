package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerFileTest {
  private static final String OWN = "lattice data 2: node 0 of example.org, one of 1\n";

  private final NodeConfig config;
  private final Path owner;

  OwnerFileTest(@TempDir Path dir) throws Exception {
    String settings =
        """
        domain = "example.org"
        node = 0
        data = "data"
        relay = "127.0.0.1:1"
        tls = false
        [[nodes]]
        url = "http://127.0.0.1:2"
        address = "127.0.0.1:3"
        """;
    config = NodeConfig.read(Files.writeString(dir.resolve("node.toml"), settings));
    owner = config.paths().data().resolve("owner");
  }

  @BeforeEach
  void open() throws Exception {
    NodeData.open(config, Runnable::run).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "\u0660"})
  void anEarlierReleasesFolderOpensAndIsMarkedSoThatItRefuses(String zero) throws Exception {
    Files.writeString(owner, "lattice data 1: node " + zero + " of example.org\n");
    open();
    assertThat(Files.readString(owner)).startsWith(OWN);
  }

  @Test
  void theMachinesLanguageDoesNotMatter() throws Exception {
    Locale before = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
    try {
      open();
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, before);
    }
    assertThat(Files.readString(owner)).startsWith(OWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lattice data 1: node 1 of example.org",
        "lattice data 1: node \u0661 of example.org",
        "lattice data 1: node 0 of example.net",
        "lattice data 2: node 0 of example.org, one of 3",
        "lattice data 3: node 0 of example.org"
      })
  void anotherNodesFolderOrALaterReleasesIsRefused(String line) throws Exception {
    Files.writeString(owner, line + "\n");
    assertThatThrownBy(this::open).hasMessageContaining(line);
    assertThat(owner).hasContent(line);
  }

  @Test
  void anyFlippedBitIsRepaired() throws Exception {
    byte[] intact = Files.readAllBytes(owner);
    for (int bit = 0; bit < 8 * intact.length; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / 8] = (byte) (damaged[bit / 8] ^ (1 << (bit % 8)));
      Files.write(owner, damaged);
      OwnerFile.claim(config.paths().data(), config);
      assertThat(Files.readString(owner)).startsWith(OWN.strip());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 0xc3})
  void anOverwrittenSectorIsRepaired(int filler) throws Exception {
    byte[] damaged = Files.readAllBytes(owner);
    Arrays.fill(damaged, (byte) filler);
    Files.write(owner, damaged);
    open();
    assertThat(Files.readString(owner)).startsWith(OWN);
  }
}
