package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.relay.fault.Parcel;
import org.lattice.trust.Keyring;
import org.lattice.trust.Seals;

/** The relay can delay and drop, but neither read nor forge. */
class DishonestRelayTest extends HostileStory {
  private final OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, CAROL));
  private final OpenConversation bob = user(BOB, 0).open(alice.id());
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aBadFrameFromADomainWithoutALinkIsNotHeldAgainstItForEver() {
    federation.relay().intercept(parcel -> !parcel.from().equals(EVIL));
    pause(130);
    assertThat(status(A).peers()).extracting(PeerStatus::domain).doesNotContain(EVIL);
    federation.relay().inject(new Parcel(EVIL, A, new byte[] {-1}));
    pause(1);
    assertThat(peer(A, EVIL).lastError()).contains("unknown type");

    // Its key is still known, so it connects without a hello.
    federation.relay().intercept(parcel -> !Seals.isHello(parcel.frame()));
    evil.meetAgain(A);
    pause(1);

    assertThat(status(A).peers())
        .filteredOn(peer -> peer.domain().equals(EVIL))
        .extracting(PeerStatus::reachable)
        .containsExactly(true);
  }

  @Test
  void itSeesNoTextAndNoNames() {
    List<Parcel> seen = recordTyping("a secret");

    assertThat(seen).isNotEmpty();
    for (String secret : List.of("a secret", BOB, alice.id())) {
      ByteString bytes = ByteString.copyFromUtf8(secret);
      assertThat(seen).noneMatch(parcel -> contains(ByteString.copyFrom(parcel.frame()), bytes));
    }
  }

  @Test
  void alteredFramesAreDroppedAndReported() {
    federation
        .relay()
        .intercept(
            parcel -> {
              byte[] altered = parcel.frame().clone();
              altered[altered.length - 1 - random.nextInt(16)] ^= 1;
              federation.relay().inject(new Parcel(parcel.from(), parcel.to(), altered));
              return false;
            });
    type(bob, "mine");

    awaitBlame(A, B, "altered or forged");
    assertThat(bob.saveState()).isNotEqualTo(SaveState.SAVED);
    assertThat(alice.version()).isEqualTo(1);

    federation.relay().intercept(_ -> true);
    awaitText(alice, ">mine");
    pause(1);
  }

  @Test
  void oldFramesPlayedToNewLeadersChangeNothing() {
    List<Parcel> recorded = recordTyping("once");
    type(bob, " more");
    awaitText(alice, ">once more");
    federation.domain(A).leader().restart();
    federation.domain(B).leader().restart();
    pause(5);

    recorded.reversed().forEach(federation.relay()::inject);
    pause(5);

    assertThat(head(A, alice.id()).version()).isEqualTo(3);
    assertThat(text(bob)).isEqualTo(">once more");
    assertThat(status(B).stopped()).isEmpty();
  }

  @Test
  void aFrameCountsOnlyBetweenItsOwnTwoDomains() {
    List<Parcel> recorded = recordTyping("once");
    recorded.add(new Parcel(A, B, hello(trust.keyring(A))));

    for (Parcel parcel : recorded) {
      for (String from : List.of(A, B, C)) {
        List.of(A, B, C)
            .forEach(to -> federation.relay().inject(new Parcel(from, to, parcel.frame())));
      }
    }
    pause(5);

    assertThat(head(A, alice.id()).version()).isEqualTo(2);
    assertThat(status(A).peers()).extracting(PeerStatus::domain).doesNotContain(A);
  }

  @Test
  void itCannotPoseAsADomain() {
    federation.relay().inject(new Parcel(B, A, hello(trust.impostor(B, EVIL))));
    awaitBlame(A, B, "does not lead to a root trusted for b.test");

    federation.relay().inject(new Parcel(B, A, hello(trust.keyring(EVIL))));
    awaitBlame(A, B, "presented key");

    federation.relay().inject(new Parcel("new.test", A, hello(trust.untrusted("new.test"))));
    pause(1);
    assertThat(peer(A, "new.test").lastError()).contains("no root is trusted");
  }

  @Test
  void aStrangerThatWasTurnedAwayIsListedOnlyWhileItKeepsTrying() {
    for (int i = 0; i < 3; i++) {
      federation.relay().inject(new Parcel("new.test", A, hello(trust.untrusted("new.test"))));
      pause(60);
      assertThat(peer(A, "new.test").lastError()).contains("no root is trusted");
    }
    pause(40);
    assertThat(status(A).peers()).extracting(PeerStatus::domain).doesNotContain("new.test");
  }

  @Test
  void noiseFromManyNamesIsForgotten() {
    for (int i = 0; i < 20_000; i++) {
      byte[] noise = new byte[random.nextInt(100)];
      random.nextBytes(noise);
      if (noise.length > 0) {
        noise[0] = (byte) (0x10 + random.nextInt(4));
      }
      federation.relay().inject(new Parcel(i % 2 == 0 ? B : "d" + i + ".test", A, noise));
    }
    pause(1);

    assertThat(status(A).peers()).hasSizeLessThan(1100);
  }

  private List<Parcel> recordTyping(String text) {
    List<Parcel> seen = new ArrayList<>();
    federation.relay().intercept(seen::add);
    type(bob, text);
    pause(3);
    federation.relay().intercept(_ -> true);
    return seen;
  }

  private byte[] hello(Keyring keyring) {
    return new Seals(keyring, random, evil::wallMillis).hello(true);
  }
}
