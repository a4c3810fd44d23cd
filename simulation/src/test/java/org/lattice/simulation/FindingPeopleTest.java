package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.lattice.document.Role;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.AccountLog;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Completion;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.platform.Store;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

class FindingPeopleTest {
  private static final String ANN = "ann@a.test";
  private static final String AMY = "amy@a.test";

  private final Federation federation =
      new Federation(1, Federation.Options.PRODUCTION, List.of("a.test", "b.test"));
  private final SimulatedDomain home = federation.domain("a.test");

  @Test
  void someoneWithNoDisplayNameIsFoundByAnyWordOfTheirAddress() {
    federation.enrol("carol.lopez@a.test");

    for (String text : List.of("carol", "lopez", "carol lopez", "LOP car", "carol.lo")) {
      assertThat(addresses(text)).as(text).containsExactly("carol.lopez@a.test");
    }
    assertThat(addresses("opez")).isEmpty();

    home.call(domain -> domain.accounts().disable("carol.lopez"));
    assertThat(addresses("lopez")).isEmpty();
  }

  @Test
  void aNameIsFoundByAPartThatNoSpaceSetsOff() {
    name("u1@a.test", "Carol O’Neil-Díaz");
    name("u2@a.test", "山田太郎");
    name("u3@b.test", "Gabriele d'Annunzio");
    var _ = federation.user(ANN).create("pad", ">", List.of("u3@b.test"));
    federation.runFor(ofSeconds(3));

    for (String text : List.of("neil", "oneil", "o'ne", "o neil", "diaz nei")) {
      assertThat(addresses(text)).as(text).containsExactly("u1@a.test");
    }
    assertThat(addresses("太郎")).containsExactly("u2@a.test");
    assertThat(addresses("annunzio")).containsExactly("u3@b.test");
    assertThat(addresses("eil")).isEmpty();
  }

  @Test
  void namesThatAnEarlierReleaseStoredAreCompletedAfterAStart() {
    for (int i = 100; i < 400; i++) {
      federation.enrol("kim.n" + i + "@a.test");
    }
    name("u1@a.test", "O'Neil");
    change(
        change -> {
          byte[] table = Keys.NAME_WORD.of();
          store()
              .scan(
                  table,
                  Keys.end(table),
                  (key, _) -> {
                    change.write(Stored.delete(key));
                    return true;
                  });
        });
    change(
        change -> {
          change.write(Stored.put(Keys.NAME_WORD.of("a", "oneil", "u1"), utf8(" oneil u1")));
          byte[] word = Keys.NAME_WORD.of("g", "detudes", "g1");
          change.write(Stored.put(word, utf8(" detudes")));
          var group =
              ResourceRow.newBuilder()
                  .setId("g1")
                  .setName("d'études")
                  .addIndexKeys(Stored.wrap(word));
          change.write(Stored.put(Keys.RESOURCE.of("g", "g1"), group.build().toByteString()));
        });
    federation.runFor(ofSeconds(5));
    assertThat(addresses("n399")).isEmpty();

    home.nodes().forEach(SimulatedNode::kill);
    home.nodes().forEach(SimulatedNode::restart);
    federation.runFor(ofSeconds(10));

    for (int i = 100; i < 400; i++) {
      assertThat(addresses("n" + i)).containsExactly("kim.n" + i + "@a.test");
    }
    assertThat(addresses("o neil")).containsExactly("u1@a.test");
    assertThat(find(ANN, "etudes").groups()).hasSize(1);
    change(change -> Resources.GROUPS.remove(change, "g1"));
    assertThat(store().get(Keys.NAME_WORD.of("g", "etudes", "g1"))).isNull();
  }

  @Test
  void otherDomainsNamesAreKnownInAllTheLatestHundredConversations() {
    List<User> seekers = List.of(federation.user(ANN), federation.user(AMY));
    for (int i = 100; i < 300; i++) {
      name("u" + i + "@b.test", "Kim N" + i);
      var pad = seekers.get(i % 2).create("pad" + i, ">", List.of("u" + i + "@b.test"));
      federation.await("it is saved", () -> pad.version() == 1);
      pad.close();
    }
    federation.runFor(ofSeconds(10));
    home.call(domain -> Completion.find(domain, AMY, "", 10));

    for (int i = 100; i < 300; i++) {
      assertThat(find(seekers.get(i % 2).address(), "n" + i).people())
          .containsExactly(new Completion.Person("u" + i + "@b.test", "Kim N" + i));
    }
  }

  @Test
  void aNewcomerIsFoundByNameThoughTheOthersNamesAreKnown() {

    name("u1@b.test", "Bob Smith");
    name("u2@b.test", "Kim Jansen");
    federation.enrol("nameless@b.test");
    var pad = federation.user(ANN).create("pad", ">", List.of("u1@b.test", "nameless@b.test"));
    federation.runFor(ofSeconds(6));
    assertThat(addresses("smith")).containsExactly("u1@b.test");

    pad.edit(edit -> edit.setParticipant("u2@b.test", Role.EDITOR));
    federation.runFor(ofSeconds(6));

    assertThat(addresses("jansen")).containsExactly("u2@b.test");
  }

  @Test
  void anAnswerIsPartialWhileNamesAreOnTheirWay() {

    name("u1@b.test", "Bob Smith");
    var _ = federation.user(ANN).create("pad", ">", List.of("u1@b.test"));
    var slow =
        new Impairment(
            LinkDelays.of(List.of("a.test", "b.test"), (_, _) -> 700),
            0,
            new Impairment.Loss(0, 0),
            0,
            new Impairment.Reorder(0, 0),
            Double.POSITIVE_INFINITY);
    federation.relay().change(faults -> faults.impair(slow));
    federation.runFor(ofSeconds(30));

    assertThat(addresses("smith")).containsExactly("u1@b.test");
  }

  private void name(String address, String name) {
    federation.enrol(address);
    int at = address.indexOf('@');
    federation
        .domain(address.substring(at + 1))
        .call(domain -> domain.accounts().rename(Map.of(address.substring(0, at), name)));
  }

  private void change(Consumer<AccountChange> fill) {
    home.call(
        domain ->
            AccountLog.change(
                domain,
                change -> {
                  fill.accept(change);
                  return true;
                }));
  }

  private Store store() {
    return requireNonNull(home.leader().domain().services()).ledger().store();
  }

  private static ByteString utf8(String text) {
    return ByteString.copyFromUtf8(text);
  }

  private List<String> addresses(String text) {
    return find(ANN, text).people().stream().map(Completion.Person::address).toList();
  }

  /** It asks again as the web app does. */
  private Completion.Found find(String seeker, String text) {
    for (int tries = 0; tries < 8; tries++) {
      var found = home.call(domain -> Completion.find(domain, seeker, text, 10));
      if (!found.partial()) {
        return found;
      }
      federation.runFor(ofMillis(400));
    }
    throw new AssertionError("the answer stays partial");
  }
}
