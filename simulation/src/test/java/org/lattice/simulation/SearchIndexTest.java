package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.type;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Inbox;
import org.lattice.platform.Store;

/** The index spares a search the reading, and no state of it makes an answer wrong. */
class SearchIndexTest extends CallStory {
  private static final String HAY = "a.test/hay";

  private final User alicesClient = federation.user(ALICE);
  private final OpenConversation hay =
      alicesClient.create("hay", "need a noodle, or a wheedle", List.of(ANN, BOB));

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aSearchReadsOnlyWhatMatches(String address) {
    type(alice, "A Néedle, \n or 数据库 q3");
    alice.edit(
        edit -> edit.setAttribute("title", "Übung").setParticipant("zoe@c.test", Role.READER));
    hay.close();
    settle();

    for (String query : List.of("needle", "q3", "3", "据", "据库", "\"a needle, or\"", "UBUNG zoe@")) {
      assertThat(find(address, query)).as(query).containsExactly(PAD);
    }
    assertThat(find(address, "\"or a noodle\"")).isEmpty();
    assertThat(isLoaded(nodeOf(address), HAY)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aChangeCountsBeforeAndAfterItIsIndexed(String address) {
    OpenConversation later = alicesClient.create("later", "an old secret", List.of());
    type(alice, " noodle");
    settle();

    alice.edit(edit -> edit.removeParticipant(address));
    alice.endDelta();
    type(alice, " secret");
    hay.edit(edit -> edit.delete(FIRST_MESSAGE, 7, 6).insert(FIRST_MESSAGE, 7, "fork"));
    later.edit(edit -> edit.setParticipant(address, Role.READER));
    federation.runFor(ofSeconds(3));

    for (int second = 0; second < 40; second++) {
      assertThat(find(address, "noodle")).isEmpty();
      assertThat(find(address, "fork")).containsExactly(HAY);
      assertThat(find(address, "secret")).containsExactly(later.id());
      assertThat(find(address, "")).containsExactlyInAnyOrder(HAY, later.id());
      federation.runFor(ofSeconds(1));
    }
  }

  @Test
  void typingIsIndexedOnceAfterItEnds() {
    settle();
    long before = count(nodeOf(ANN), "indexed_texts");

    for (int i = 0; i < 60; i++) {
      type(alice, "x");
      federation.runFor(ofSeconds(2));
    }
    settle();

    assertThat(count(nodeOf(ANN), "indexed_texts")).isEqualTo(before + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "word"})
  void aSlowWalkMeetsOnceEachConversationThatIsChangedAndIndexedMeanwhile(String query) {
    List<OpenConversation> all =
        IntStream.range(0, 12)
            .mapToObj(i -> alicesClient.create("n" + i, "word", List.of("amy@a.test")))
            .toList();
    settle();
    List<String> met = new ArrayList<>();
    int pages = 0;
    for (String after = ""; after != null; pages++) {
      InboxPage page =
          page(
              federation.domain(A).nodes().get(pages % 3),
              "amy@a.test",
              new InboxQuery(query, null, after, 2));
      page.conversations().forEach(summary -> met.add(summary.id()));
      after = page.next();
      type(all.get(pages), "!");
      type(all.get(11 - pages), "!");
      federation.runFor(ofSeconds(pages % 2 == 0 ? 30 : 1));
    }

    assertThat(met).containsExactlyInAnyOrderElementsOf(Lists.transform(all, OpenConversation::id));
  }

  @Test
  void aRestartIndexesOnlyWhatTheIndexLacks() {
    settle();
    SimulatedNode node = nodeOf(ANN);
    type(alice, " needle");
    federation.runFor(ofSeconds(1));
    await(node.domain().operator().flush());
    node.storage().store().flush();

    restart(node);

    expectTheNeedle(node);
    assertThat(count(node, "indexed_texts")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"lost,.*", "lost,.*cfs", "damaged,segments.*", "damaged,.*cfs"})
  void aSpoiledIndexIsMadeAgain(String fate, String names) throws IOException {
    type(alice, " needle");
    settle();
    SimulatedNode node = nodeOf(BOB);

    spoilAndRestart(node, fate, names);
    expectTheNeedle(node);

    // What the log applies again is indexed again, so only a flushed store gives an exact count.
    await(node.domain().operator().flush());
    node.storage().store().flush();
    spoilAndRestart(node, fate, names);

    expectTheNeedle(node);
    assertThat(count(node, "indexed_texts")).isEqualTo(2);
  }

  @Test
  void damageThatOnlyASearchMeetsHidesNothing() throws IOException {
    List<String> words =
        new Random(1)
            .ints(3000, 0, Integer.MAX_VALUE)
            .mapToObj(n -> Integer.toString(n, 36))
            .toList();
    type(alice, String.join(" ", words.subList(0, 30)));
    for (List<String> some : Lists.partition(words.subList(30, words.size()), 500)) {
      alicesClient.create(some.getFirst(), String.join(" ", some), List.of());
    }
    SimulatedNode node = nodeOf(ANN);
    Directory files = node.index(0);
    long metBySearches = 0;
    for (int percent = 2; percent < 100 && metBySearches == 0; percent += 2) {
      settle();
      node.kill();
      for (String name :
          Arrays.stream(files.listAll()).filter(one -> one.endsWith("cfs")).toList()) {
        damage(files, name, percent);
      }
      restart(node);
      federation.runFor(ofSeconds(1));
      metBySearches -= count(node, "index_failures");

      for (String word : words.subList(0, 30)) {
        assertThat(find(node, ANN, word)).containsExactly(PAD);
      }
      metBySearches += count(node, "index_failures");
    }
    assertThat(metBySearches).isPositive();
  }

  @Test
  void anIndexThatIsAheadOfARestoredStoreGoesBackWithIt() {
    OpenConversation own = alicesClient.create("own", "needle", List.of(ANN));
    federation.runFor(ofSeconds(1));
    ByteString backup = backUp(A);
    own.edit(edit -> edit.delete(FIRST_MESSAGE, 0, 6).insert(FIRST_MESSAGE, 0, "thread"));
    alicesClient.create("lost", "thread", List.of(ANN)).close();
    settle();
    own.close();

    federation.domain(A).restore(backup, 1);
    settle();

    for (SimulatedNode node : federation.domain(A).nodes()) {
      assertThat(find(node, ANN, "needle")).containsExactly(own.id());
      assertThat(find(node, ANN, "thread")).isEmpty();
      assertThat(isLoaded(node, "a.test/lost")).isFalse();
    }
  }

  @Test
  void eachSideOfASplitHasItsOwnIndex() {
    type(alice, " needle");
    settle();
    SimulatedNode leader = federation.domain(A).leader();
    var _ = leader.domain().operator().halve(0);
    federation.await("it is split", () -> leader.shards().map().shards().size() == 2);
    federation.runFor(ofSeconds(5));

    expectTheNeedle(nodeOf(ANN));
    assertThat(find(ANN, "")).containsExactlyInAnyOrder(PAD, HAY);
  }

  @Test
  void aSearchThatCannotReadAllThatIsUnindexedSaysSo() {
    type(alice, " needle");
    for (int i = 0; i < 5000; i++) {
      if (i % 50 == 0) {
        federation.runFor(ofMillis(50));
      }
      var _ =
          write(ALICE, "k" + i)
              .create(A + "/n" + i, List.of(new Op.SetParticipant(ANN, Role.READER)));
    }
    federation.runFor(ofSeconds(1));

    InboxPage page = page(nodeOf(ANN), ANN, new InboxQuery("needle", null, "", 50));

    assertThat(page.conversations()).isEmpty();
    assertThat(page.partial()).isTrue();
    assertThat(page(nodeOf(ANN), ANN, new InboxQuery("", null, "", 50)).partial()).isFalse();
    federation.runFor(ofSeconds(30));
    assertThat(find(ANN, "needle")).containsExactly(PAD);
  }

  @Test
  void theFiltersOfTheLastReleaseAreDeleted() {
    SimulatedNode node = nodeOf(ANN);
    Store.Batch filters = new Store.Batch();
    IntStream.range(0, 100).forEach(i -> filters.put(Keys.TRIGRAMS.of(PAD + i), new byte[41]));
    node.storage().store().write(filters);
    node.storage().store().flush();

    restart(node);

    assertThat(Stored.names(node.storage().store(), Keys.TRIGRAMS.of())).isEmpty();
  }

  /** It is found at once, and later without reading the other conversation. */
  private void expectTheNeedle(SimulatedNode node) {
    String address = federation.domain(A).nodes().contains(node) ? ANN : BOB;
    assertThat(find(node, address, "needle")).containsExactly(PAD);
    hay.close();
    settle();
    assertThat(find(node, address, "needle")).containsExactly(PAD);
    assertThat(isLoaded(node, HAY)).isFalse();
  }

  private void spoilAndRestart(SimulatedNode node, String fate, String names) throws IOException {
    node.kill();
    Directory files = node.index(0);
    for (String name : Arrays.stream(files.listAll()).filter(one -> one.matches(names)).toList()) {
      if (fate.equals("damaged")) {
        damage(files, name, 0);
      } else {
        files.deleteFile(name);
      }
    }
    restart(node);
  }

  private static void damage(Directory files, String name, int percent) throws IOException {
    byte[] bytes = new byte[(int) files.fileLength(name)];
    try (IndexInput file = files.openInput(name, IOContext.DEFAULT)) {
      file.readBytes(bytes, 0, bytes.length);
    }
    bytes[bytes.length * percent / 100]++;
    files.deleteFile(name);
    try (IndexOutput file = files.createOutput(name, IOContext.DEFAULT)) {
      file.writeBytes(bytes, bytes.length);
    }
  }

  private void restart(SimulatedNode node) {
    node.restart();
    federation.await("it serves", node::isServing);
  }

  /** Long enough for all to be indexed and committed, and for what nobody uses to leave memory. */
  private void settle() {
    federation.runFor(ofSeconds(100));
  }

  private static boolean isLoaded(SimulatedNode node, String id) {
    return requireNonNull(node.domainOf(id).services()).ledger().cache().cached(id) != null;
  }

  private static long count(SimulatedNode node, String counter) {
    return requireNonNull(node.process().meters().counters().get(counter)).value();
  }

  private List<String> find(String address, String words) {
    return find(nodeOf(address), address, words);
  }

  private List<String> find(SimulatedNode node, String address, String words) {
    InboxPage page = page(node, address, new InboxQuery(words, null, "", 50));
    assertThat(page.next()).isNull();
    assertThat(page.partial()).isFalse();
    return Lists.transform(page.conversations(), Summary::id);
  }

  private InboxPage page(SimulatedNode node, String address, InboxQuery query) {
    return await(new Inbox(node.domain(), address).list(query));
  }
}
