package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.HeldTexts;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Bob's refused deltas have several bases, since Alice changes the conversation as he types. */
class RefusedAcrossBasesTest extends CallStory {
  private static final WriterId WRITER = new WriterId(BOB, 7);

  private final RawClient bob = new RawClient(federation, BOB);
  private final RawClient owner = new RawClient(federation, ALICE);
  private final List<Delta> deltas = new ArrayList<>();
  private int sent;

  /** An item as Bob sees it. The number is that of his delta, or 0. */
  private record Cell(String letter, int number) {}

  @Test
  void aLetterThatWasDeletedAfterAnothersChangeIsGone() {
    make(insert(1, "wordz"));
    alicesEdit(new Op.SetAttribute("title", "Plans"));
    make(delete(5));
    refuseTheRest();

    assertThat(texts()).containsExactly("word");
  }

  @Test
  void alsoAfterDeltasWithoutText() {
    make(new Op.SetParticipant(ANN, Role.READER));
    make(insert(1, "wordz"));
    make(new Op.SetParticipant(ANN, Role.EDITOR));
    alicesEdit(insert(0, "So"));
    make(delete(7));
    refuseTheRest();

    assertThat(texts()).containsExactly("word");
  }

  @Test
  void aBaseWithoutItsHashTellsNothingOfThatVersion() {
    make(insert(1, "wordz"));
    ByteString seen = alice.hash();
    alicesEdit(new Op.RemoveParticipant(BOB));
    alicesEdit(insert(0, "So"));
    ByteString link = deltas.getLast().link();
    deltas.add(Delta.of(WRITER, 2, alice.version(), seen, link, List.of(delete(7))));
    send(2);
    federation.runFor(ofSeconds(3));

    assertThat(texts()).containsExactly("wordz");
  }

  @Test
  void textThatWasDiscardedMisplacesNoLaterDelete() {
    make(insert(0, "discarded"));
    refuseTheRest();
    discard();
    make(insert(9, "ab"));
    alicesEdit(insert(1, "!"));
    make(delete(11));
    sendTheRest();

    assertThat(texts()).containsExactly("ab");
  }

  @Test
  void aLetterThatWasDeletedAfterADiscardIsGoneToo() {
    make(insert(0, "discarded"));
    refuseTheRest();
    discard();
    make(insert(9, "wordz"));
    alicesEdit(insert(1, "!"));
    make(delete(13));
    sendTheRest();

    assertThat(texts()).containsExactly("word");
  }

  @Test
  void aDiscardThatLeftNoOutlineMisplacesNoLaterDelete() {
    make(insert(0, "discarded"));
    refuseTheRest();
    List<Row> asAnEarlierRelease =
        List.of(
            Stored.delete(Keys.KEPT.of(BOB, PAD, WRITER.id(), 1L)),
            Stored.put(Refusals.discardedKey(PAD, WRITER), ByteString.EMPTY));
    await(nodeOf(BOB).domain().call(s -> s.leadership().request(Stored.write(asAnEarlierRelease))));
    make(insert(9, "x"));
    sendTheRest();
    discard();
    make(insert(10, "ab"));
    alicesEdit(insert(1, "!"));
    make(delete(12));
    sendTheRest();

    assertThat(texts()).containsExactly("ab");
  }

  @Test
  @ExpectedToFail(
      value = "6.5: what others inserted between two lost versions cannot be known",
      withExceptions = AssertionError.class)
  void aLetterThatWasDeletedOnAVersionThatARestoreLostIsGoneToo() {
    List<ByteString> backups = List.of(backUp(A), backUp(B));
    make(insert(1, "wordz"));
    alicesEdit(insert(0, "So"));
    make(delete(7));
    federation.domain(A).restore(backups.get(0), 3);
    federation.domain(B).restore(backups.get(1), 3);
    federation.runFor(ofSeconds(30));
    save(new Op.SetParticipant(BOB, Role.READER));
    federation.runFor(ofSeconds(3));
    RawClient again = new RawClient(federation, BOB);
    deltas.forEach(delta -> again.submit(PAD, delta));
    federation.runFor(ofSeconds(30));

    assertThat(texts()).containsExactly("word");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void anyTypingReadsAsItStoodThoughEarlierDeltasWereSavedLate(int seed) {
    int saved = 4 * (seed - 1);
    List<Cell> cells = typeAtRandom(seed, saved);
    refuseTheRest();

    assertThat(texts()).containsExactly(textAfter(saved, cells));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void alsoAfterItsStartWasDiscarded(int seed) {
    int saved = 4 * (seed - 1);
    List<Cell> cells = typeAtRandom(seed, saved);
    refuseThrough(saved + 8);
    discard();
    send(saved + 15);
    federation.runFor(ofSeconds(3));
    discard();
    sendTheRest();

    assertThat(texts()).containsExactly(textAfter(saved + 15, cells));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void alsoWhileItIsHeld(int seed) {
    int saved = 4 * (seed - 1);
    List<Cell> cells = typeAtRandom(seed, saved);
    federation.runFor(ofSeconds(3));
    federation.linkDown(A);
    sendTheRest();

    assertThat(await(new HeldTexts(nodeOf(BOB).domain(), BOB).list("")).texts())
        .extracting(HeldTexts.Text::text)
        .containsExactly(textAfter(saved, cells));
  }

  /** Makes 40 deltas beyond those that are saved. */
  private List<Cell> typeAtRandom(int seed, int saved) {
    Random random = new Random(seed);
    List<Cell> cells = new ArrayList<>(List.of(new Cell(">", 0)));
    for (int step = 0; deltas.size() < saved + 40; step++) {
      String letter = Character.toString(0x4e00 + step);
      int at = random.nextInt(cells.size() + 1);
      int turn = random.nextInt(10);
      if (turn < 3) {
        while (at < cells.size() && cells.get(at).number() > sent) {
          at++;
        }
        long before = cells.subList(0, at).stream().filter(cell -> cell.number() <= sent).count();
        alicesEdit(insert((int) before, letter));
        cells.add(at, new Cell(letter, 0));
      } else if (turn < 4) {
        awaitSaved(Math.min(sent + 2, Math.min(saved, deltas.size())));
      } else if (turn < 6 && at < cells.size()) {
        make(delete(at));
        cells.set(at, new Cell("", cells.get(at).number()));
      } else {
        make(insert(at, letter));
        cells.add(at, new Cell(letter, deltas.size()));
      }
    }
    awaitSaved(saved);
    return cells;
  }

  private static String textAfter(int number, List<Cell> cells) {
    String places =
        cells.stream().map(cell -> cell.number() > number ? cell.letter() : "_").collect(joining());
    return places.replaceAll("^_+|_+$", "").replaceAll("_+", " … ");
  }

  private void discard() {
    await(new RefusedTexts(nodeOf(BOB).domain(), BOB).discard("a.test:pad:7"));
  }

  private void sendTheRest() {
    send(deltas.size());
    federation.runFor(ofSeconds(3));
  }

  private void make(Op op) {
    ByteString link = deltas.isEmpty() ? ByteString.EMPTY : deltas.getLast().link();
    deltas.add(
        Delta.of(WRITER, deltas.size() + 1, alice.version(), alice.hash(), link, List.of(op)));
  }

  private void alicesEdit(Op op) {
    long version = alice.version();
    WriterId writer = new WriterId(ALICE, 100 + version);
    owner.submit(PAD, Delta.of(writer, 1, version, alice.hash(), ByteString.EMPTY, List.of(op)));
    federation.await("it is saved", () -> alice.version() > version);
    federation.runFor(ofSeconds(1));
  }

  private void send(int through) {
    while (sent < through) {
      bob.submit(PAD, deltas.get(sent++));
    }
  }

  private void awaitSaved(int through) {
    long version = alice.version() + through - sent;
    send(through);
    federation.await("they are saved", () -> alice.version() == version);
  }

  private void refuseTheRest() {
    refuseThrough(deltas.size());
  }

  private void refuseThrough(int number) {
    federation.linkDown(B);
    send(number);
    save(new Op.SetParticipant(BOB, Role.READER));
    federation.heal(B);
    federation.await("it is refused", () -> !bob.received(ServerMessage::hasRefused).isEmpty());
    federation.runFor(ofSeconds(3));
  }

  private List<String> texts() {
    return await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list()).texts().stream()
        .map(RefusedTexts.Text::text)
        .toList();
  }

  private static Op insert(int position, String text) {
    return new Op.Edit(
        User.FIRST_MESSAGE, List.of(new Step.Insert(position, text, Attributes.NONE)));
  }

  private static Op delete(int position) {
    return new Op.Edit(User.FIRST_MESSAGE, List.of(new Step.Delete(position, 1)));
  }
}
