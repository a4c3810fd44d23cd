package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;

class LastHashesTest {
  private final LastHashes hashes = new LastHashes();

  @Test
  void aTypistWhoIsFarBehindMissesOnlyUntilMoreAreKept() {
    add(1, 100);
    assertThat(hashes.find(70)).isNull();
    assertThat(hashes.find(93)).isEqualTo(hash(93));
    assertThat(hashes.find(92)).isNull();

    add(101, 200);
    for (int version = 170; version <= 200; version++) {
      assertThat(hashes.find(version)).isEqualTo(hash(version));
    }
    assertThat(hashes.find(201)).isNull();
  }

  @Test
  void nothingIsKnownAcrossAJump() {
    add(1, 5);
    add(7, 8);
    assertThat(hashes.find(6)).isNull();
    assertThat(hashes.find(7)).isEqualTo(hash(7));

    add(3, 3);
    assertThat(hashes.find(7)).isNull();
  }

  private void add(int first, int last) {
    for (int version = first; version <= last; version++) {
      hashes.add(version, hash(version));
    }
  }

  private static ByteString hash(int version) {
    return Conversation.firstHash("a.test/" + version);
  }
}
