package org.lattice.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.node.http.Json;

class NodeStatusTest {
  @Test
  void aSiblingThatIsNotYetUpgradedNamesNoSplit() {
    String json =
        """
        {"domain": "a.test", "node": 1, "term": 2, "leader": -1, "leading": false,
         "serving": false, "relay_connected": true, "state": "waiting"}
        """;

    assertThat(Json.MAPPER.readValue(json, NodeStatus.class).split()).isEmpty();
  }
}
