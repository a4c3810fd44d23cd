package org.lattice.node.api;

import org.junit.jupiter.api.BeforeAll;

/** The same calls, in domains of three shards. */
class SplitHttpApiTest extends HttpApiTest {
  @BeforeAll
  static void split() throws Exception {
    splitTwice(a);
    splitTwice(b);
  }

  @Override
  void joinIntoBlocks() {
    // Only a backup does that at once, and a domain that has split refuses one.
  }
}
