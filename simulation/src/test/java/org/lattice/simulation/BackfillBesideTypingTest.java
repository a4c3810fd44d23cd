package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;
import org.lattice.replication.ReplicaSettings;

/** Six domains catch up through a host's thin link, while two others type through it. */
class BackfillBesideTypingTest {
  private static final int PASTE = 7000;

  private final List<String> names =
      IntStream.range(0, 9).mapToObj(d -> "d" + d + ".test").toList();
  private final List<String> away = names.subList(3, names.size());
  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings,
              node -> new ReplicaSettings(node, 3, 128 << 10, 1 << 20, 1L << 30, 512 << 10, false)),
          names);
  private final User alice = federation.user("alice@d0.test");
  private final Keystrokes keystrokes = new Keystrokes(federation, ofMillis(2));

  @Test
  void typistsSeldomMeetAQueue() {
    startTypists();
    List<OpenConversation> pads = changeMuchWhileAway();
    long quiet = keystrokes.p99(ofSeconds(10), 10);

    away.forEach(federation::heal);
    long meanwhile = keystrokes.p99(ofSeconds(44), 10);

    assertThat(haveAll(pads)).isFalse();
    assertThat(meanwhile).isLessThan(quiet + 35);
    federation.await("they have caught up", ofSeconds(40), () -> haveAll(pads));
  }

  @Test
  void onceTheLinksLimitIsKnownTypistsMeetNoQueue() {
    startTypists();
    List<OpenConversation> pads = changeMuchWhileAway();
    long quiet = keystrokes.p99(ofSeconds(10), 10);

    away.forEach(federation::heal);
    var _ = keystrokes.p99(ofSeconds(16), 10);
    long meanwhile = keystrokes.p99(ofSeconds(12), 10);

    assertThat(haveAll(pads)).isFalse();
    assertThat(meanwhile).isLessThan(quiet + 15);
    federation.await("they have caught up", ofSeconds(40), () -> haveAll(pads));
  }

  private void startTypists() {
    for (int n = 0; n < 10; n++) {
      String id = alice.create("live" + n, ">", List.of("bob@d1.test", "bob@d2.test")).id();
      federation.runFor(ofSeconds(1));
      keystrokes.add(
          federation.user("bob@d1.test").open(id), federation.user("bob@d2.test").open(id));
    }
  }

  private List<OpenConversation> changeMuchWhileAway() {
    List<String> members = away.stream().map(domain -> "bob@" + domain).toList();
    List<OpenConversation> pads =
        IntStream.range(0, 40).mapToObj(n -> alice.create("p" + n, ">", members)).toList();
    federation.runFor(ofSeconds(40));
    federation.changeRelays(faults -> faults.impair(thin(faults.impairment())));
    away.forEach(federation::linkDown);
    federation.runFor(ofSeconds(45));
    Random random = new Random(1);
    for (int block = 0; block < 8; block++) {
      for (OpenConversation pad : pads) {
        String text = new String(random.ints(PASTE, 'a', 'z').toArray(), 0, PASTE);
        pad.edit(edit -> edit.insert(User.FIRST_MESSAGE, 0, text));
        pad.endDelta();
        pad.edit(edit -> edit.delete(User.FIRST_MESSAGE, 0, PASTE));
      }
      federation.runFor(ofSeconds(11));
    }
    return pads;
  }

  private static Impairment thin(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), 4);
  }

  private boolean haveAll(List<OpenConversation> pads) {
    return away.stream()
        .map(name -> requireNonNull(federation.domain(name).leader().domain().services()).ledger())
        .allMatch(
            ledger ->
                pads.stream()
                    .allMatch(pad -> ledger.conversation(pad.id()).version() == pad.version()));
  }
}
