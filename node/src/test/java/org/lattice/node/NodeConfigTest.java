package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.network.Addresses;
import org.lattice.platform.local.DataFolder;

/** Starts from the example in docs/configuration.md. */
class NodeConfigTest {
  private static final String RELAY = "relay = \"relay.example.net:7000\"";

  @TempDir Path dir;

  private static String example() throws Exception {
    String page = Files.readString(Path.of("../docs/configuration.md"));
    int start = page.indexOf("domain =");
    return page.substring(start, page.indexOf("```", start));
  }

  private NodeConfig read(String text) throws Exception {
    return NodeConfig.read(Files.writeString(dir.resolve("node.toml"), text));
  }

  private NodeConfig exampleWith(String before, String after) throws Exception {
    return read(example().replace(before, after));
  }

  @Test
  void defaultsFollowFromTheNodesOwnEntry() throws Exception {
    NodeConfig config = exampleWith("node = 0", "node = 1");
    assertThat(Addresses.format(config.listening().clients())).isEqualTo("0.0.0.0:443");
    assertThat(Addresses.format(config.listening().siblings())).isEqualTo("0.0.0.0:7400");
    assertThat(config.paths().keys()).isEqualTo(dir.resolve("keys"));
    assertThat(config.listening().tls()).isTrue();
    assertThat(config.faultInjection()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "example.org"           | "Example.org"           | :1: domain must be a DNS name
          node = 0                | node = 3                | :2: node must be from 0 to 2
          net:7000                | net                     | :4: relay must look like "host:port"
          certificate =           | certficate =            | :6: listen.certificate is missing
          https://chat1           | http://chat1            | :15: nodes.url must look like "https:
          //chat1.example.org     | //chat1.example.org/app | :15: nodes.url must look like
          chat2.example.org:7400  | chat1.example.org:7400  | :20: nodes.address is the same as
          """)
  void aMistakeIsNamedWithItsLine(String before, String after, String message) {
    assertThatThrownBy(() -> exampleWith(before, after))
        .hasMessageContaining("node.toml" + message);
  }

  @Test
  void relaysAreOneOrAList() throws Exception {
    assertThat(read(example()).relays())
        .map(Addresses::format)
        .containsExactly("relay.example.net:7000");
    assertThat(exampleWith(RELAY, "relays = ['a.example:1', 'b.example:2']").relays())
        .map(Addresses::format)
        .containsExactly("a.example:1", "b.example:2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          relays = []                                  | :4: relays must list from 1 to 4
          relays = ["a:1", "a:2", "a:3", "a:4", "a:5"] | :4: relays must list from 1 to 4
          relays = ["a:1", "a:1"]                      | :4: relays lists a relay twice
          relays = "a:1"                               | :4: relays must be a list
          relay = "a:1";relays = ["b:1"]               | :4: relay has no use beside relays
          """)
  void aMistakeInTheRelaysIsNamed(String lines, String message) {
    assertThatThrownBy(() -> exampleWith(RELAY, lines.replace(';', '\n')))
        .hasMessageContaining(message);
  }

  @Test
  void aProxyIsAnAddressOrARange() throws Exception {
    exampleWith("[listen]", "[listen]\nproxies = ['10.0.0.0/8', '2001:db8::1']");
    for (String wrong : List.of("proxy.example.org", "10.0.0.0/33", "10.0.0.0/")) {
      assertThatThrownBy(() -> exampleWith("[listen]", "[listen]\nproxies = ['" + wrong + "']"))
          .hasMessageContaining(":7: listen.proxies must list IP addresses");
    }
  }

  @Test
  void plainTextIsOnlyForLoopback() throws Exception {
    String text =
        example().replace("https:", "http:").replace("\n\n[listen]", "\ntls = false\n[listen]");
    assertThatThrownBy(() -> read(text)).hasMessageContaining(":11: nodes.url must be on loopback");
  }

  @Test
  void aDataFolderServesOnlyTheNodeThatMadeIt() throws Exception {
    NodeConfig first = exampleWith("/var/lib/lattice", "data");
    NodeData.open(first, Runnable::run).close();
    assertThat(Files.getPosixFilePermissions(first.paths().data()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    Path file = dir.resolve("node.toml");
    Files.writeString(file, Files.readString(file).replace("node = 0", "node = 1"));
    assertThatThrownBy(() -> NodeData.open(NodeConfig.read(file), Runnable::run))
        .hasMessageContaining("node 0 of example.org");
    try (DataFolder data = NodeData.open(first, Runnable::run)) {
      assertThat(data.storage().disk().list()).isEmpty();
    }
  }
}
