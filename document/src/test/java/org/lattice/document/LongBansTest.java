package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.document.Host.ALICE;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ban's key is the only one that can be longer than 64 bytes. */
class LongBansTest {
  private static final int LONGEST_ADDRESS = 318;

  @Test
  void attributesHoldAKeyOfEveryLength() {
    for (int length = 100; length <= LONGEST_ADDRESS; length++) {
      String key = Controls.ban(address(length), true).key();
      Attributes both = Attributes.of("title", "T").with(Attributes.of(key, "1"));

      assertThat(both.asMap()).isEqualTo(Map.of(key, "1", "title", "T"));
      assertThat(both.with(Attributes.of(key, ""))).isEqualTo(Attributes.of("title", "T"));
    }
  }

  @Test
  void aBanOrItsLiftingIsRefusedPastTheLimitAndChangesNothing() throws Exception {
    Host host = raised();
    host.submit(ALICE, Controls.ban(address(Limits.BANNED_ADDRESS), true));
    var before = host.conversation.content();

    for (int length = Limits.BANNED_ADDRESS + 1; length <= LONGEST_ADDRESS; length++) {
      for (boolean on : new boolean[] {true, false}) {
        Delta delta =
            host.delta(ALICE, Host.edit(Host.insert(0, "!")), Controls.ban(address(length), on));
        assertThat(Excess.of(delta)).hasMessageContaining("cannot be banned");
        assertThatThrownBy(() -> host.order(delta)).hasMessageContaining("cannot be banned");
      }
    }

    host.restart();
    assertThat(host.conversation.content()).isEqualTo(before);
    assertThat(Controls.isBanned(host.conversation, address(Limits.BANNED_ADDRESS))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "members on release 0.6.0 could not replay it",
      withExceptions = Refusal.class)
  void anyoneCanBeBanned() throws Exception {
    Host host = raised();
    host.submit(ALICE, Controls.ban(address(LONGEST_ADDRESS), true));

    assertThat(Controls.isBanned(host.follower, address(LONGEST_ADDRESS))).isTrue();
  }

  private static Host raised() throws Exception {
    Host host = Host.withText("x");
    host.order(Levels.raise(host.conversation));
    return host;
  }

  private static String address(int length) {
    String domain = ("d".repeat(49) + ".").repeat(6).substring(0, length - 66) + "x";
    return "e".repeat(64) + "@" + domain;
  }
}
