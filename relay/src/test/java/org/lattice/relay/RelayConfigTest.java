package org.lattice.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayConfigTest {
  private static final String TWO_SHARDS = "shards = ['127.0.0.1:7000', '127.0.0.1:7001']\n";
  @TempDir Path dir;

  private RelayConfig read(String text) throws Exception {
    return RelayConfig.read(Files.writeString(dir.resolve("relay.toml"), text));
  }

  @Test
  void byDefaultRunsEveryShardWithoutFaults() throws Exception {
    RelayConfig config = read(TWO_SHARDS);
    assertThat(config.shards().run()).containsExactly(0, 1);
    assertThat(config.faults().allow()).isFalse();
  }

  @Test
  void placesADomainByItsPinOrElseByTheChecksumOfItsName() throws Exception {
    assertThat(read(TWO_SHARDS + "[placement]\n'123456789' = 1\n'a.test' = 0").placement())
        .isEqualTo(new Placement(2, Map.of("123456789", 1, "a.test", 0), Set.of()));
    assertThat(new Placement(1000, Map.of(), Set.of()).shardOf("123456789"))
        .isEqualTo(0xCBF43926L % 1000);
    assertThat(new Placement(1000, Map.of("123456789", 1), Set.of()).shardOf("123456789"))
        .isEqualTo(1);
  }

  @Test
  void namesTheLineOfAMistake() {
    Map.of(
            "run = [2]", ":2: run must hold numbers from 0 to 1",
            "run = [1, 1]", ":2: run must list at least one shard, and none twice",
            "[placement]\n'a.test' = 2", ":3: placement.\"a.test\" must be from 0 to 1",
            "[placement]\n'A B' = 0", ":3: placement.\"A B\" is not a domain name",
            "spread = ['A B']", ":2: spread must hold domain names",
            "[faults]\nalow = true", ":3: faults.alow is not a setting",
            "keys = 'nowhere'", ":2: keys cannot be used")
        .forEach(
            (text, error) ->
                assertThatThrownBy(() -> read(TWO_SHARDS + text)).hasMessageContaining(error));
  }
}
