package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.PENDING;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.domain.admin.Records;
import org.lattice.domain.files.Upload;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Change;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** An erasure takes the files that nothing else needs, whole, and no others. */
final class ErasedFilesTest extends ErasureStory {
  private static final long ERASED_MESSAGE = 9;
  private static final ByteString REPORT = ByteString.copyFromUtf8("the report");

  private final Sharing pad = new Sharing(federation, PAD);
  private boolean whole;

  ErasedFilesTest() {
    federation.enrol(ANN);
    save(new Op.SetParticipant(ANN, Role.EDITOR));
  }

  @Override
  boolean erasesMessages() {
    return !whole;
  }

  @ParameterizedTest
  @CsvSource({ANN + ",true", ANN + ",false", BOB + ",true", BOB + ",false"})
  void anothersUploadOfTheSameFileStays(String other, boolean first) {
    String digest = upload(first ? other : ALICE, first ? "report" : SECRET, REPORT);
    var _ = upload(first ? ALICE : other, first ? SECRET : "report", REPORT);
    attach(ALICE, ERASED_MESSAGE, digest, SECRET);
    erase();
    awaitErased();

    attach(other, 10, digest, "report");

    assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAuthorHasAnHourToAttachWhatSheHasUploadedAgain(boolean attaches) {
    String digest = upload(ALICE, SECRET, REPORT);
    attach(ALICE, ERASED_MESSAGE, digest, SECRET);
    var _ = upload(ALICE, SECRET, REPORT);
    erase();
    awaitStates(PENDING, ERASED, ERASED);
    federation.runFor(ofMinutes(5));
    assertThat(operate(A, Records::scrubs).obstacles())
        .containsExactly(PAD + ": a file of it was uploaded again, and has an hour to be attached");

    if (attaches) {
      attach(ALICE, 10, digest, "report");
    } else {
      federation.runFor(ofMinutes(55));
    }

    awaitErased();
    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK)).isEqualTo(attaches ? 1 : 0);
    assertThat(pad.rows(CAROL, Keys.FILE_CHUNK)).isEqualTo(attaches ? 1 : 0);
  }

  @Test
  void whatAColleagueHasUploadedForAMessageGoesWithIt() {
    attach(ALICE, ERASED_MESSAGE, upload(ANN, SECRET, REPORT), SECRET);
    erase();
    awaitErased();

    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK)).isZero();
  }

  @Test
  void anUploadOfAnotherFileOutlastsErasures() {
    String digest = upload(BOB, "report", REPORT);
    for (long message = 20; message < 22; message++) {
      attach(BOB, message, upload(BOB, SECRET, Sharing.noise((int) message)), SECRET);
      erase(message);
      awaitErased();
    }

    attach(BOB, 10, digest, "report");

    assertThat(pad.download(CAROL, digest)).isEqualTo(digest);
  }

  @Test
  void aFileThatStaysLosesItsErasedNameAndGoesWithItsLastMessage() {
    String digest = upload(ALICE, SECRET, REPORT);
    attach(ALICE, ERASED_MESSAGE, digest, SECRET);
    attach(ANN, 10, upload(ANN, "archive", REPORT), "archive");
    erase();
    awaitErased();
    assertThat(await(pad.access(CAROL).find(digest, 0)).getName()).isEqualTo("archive");

    erase(10);
    awaitErased();

    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK) + pad.rows(CAROL, Keys.FILE_CHUNK)).isZero();
  }

  @Test
  void aBrokenUploadGoesWithTheFile() {
    ByteString bytes = ByteString.copyFromUtf8(SECRET).concat(Sharing.noise(500_000));
    Iterator<CompletableFuture<ByteString>> stalling =
        List.of(completedFuture(bytes.substring(0, 300_000)), new CompletableFuture<ByteString>())
            .iterator();
    var _ = pad.access(ALICE).add("dump", 0, stalling::next);
    federation.await("it has begun", () -> pad.rows(ALICE, Keys.FILE_CHUNK) == 4);
    attach(ALICE, ERASED_MESSAGE, upload(ALICE, "dump", bytes), "dump");

    erase();

    awaitErased();
    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK) + pad.rows(ALICE, Keys.FILE_BEGUN)).isZero();
  }

  @Test
  void aDomainThatGetsItsUsersMessageOnlyBlankDropsTheUpload() {
    String digest = upload(BOB, SECRET, REPORT);
    ByteString backup = backUp(B);
    attach(BOB, ERASED_MESSAGE, digest, SECRET);
    erase();
    awaitErased();

    federation.domain(B).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));

    awaitErased();
    assertThat(pad.rows(BOB, Keys.FILE_CHUNK)).isZero();
  }

  /** The domain is new, so it has yet to read its histories for files. */
  @Test
  void aFileIsNotFetchedBackFromAHostThatHoldsIt() {
    hold(A, PAD);
    attach(ALICE, ERASED_MESSAGE, upload(ALICE, SECRET, REPORT), SECRET);
    // The rest after this scrub keeps the history as it is.
    var _ = operate(C, Records::scrub);
    erase();
    federation.await("it is dropped", () -> pad.rows(CAROL, Keys.BLANKING_JOB) == 1);
    assertThat(pad.rows(CAROL, Keys.FILE)).isZero();

    awaitStates(KEPT, ERASED, ERASED);

    assertThat(pad.rows(CAROL, Keys.FILE) + pad.rows(CAROL, Keys.FILE_DUE)).isZero();
  }

  /** If it were its last, a leader that failed then would leave the file for good. */
  @Test
  void noWriteOfAFetchIsLoggedBehindTheDrop() {
    hold(A, PAD);
    SimulatedDomain member = federation.domain(C);
    member.nodes().forEach(node -> node.storage().setSyncTime(ofMillis(40)));
    for (int round = 0; round < 4; round++) {
      post(ALICE, 100 + round, upload(ALICE, "a", Sharing.noise((4 << 20) + round)), "a");
      federation.await("it crosses", () -> pad.rows(CAROL, Keys.FILE_CHUNK) > 0);
      federation.runFor(ofMillis(15L * round));
      SimulatedNode leader = member.leader();
      long mark = await(erasure(ALICE).messages(choice(100 + round), true)).getMessages().getMark();
      federation.await("it is dropped", ofMinutes(2), () -> hasDropped(leader, mark));

      for (int millis = 0; millis < 500; millis += 5) {
        assertThat(Stored.names(leader.storage().store(), Keys.FILE_CHUNK.of())).isEmpty();
        federation.runFor(ofMillis(5));
      }
      federation.runFor(ofSeconds(5));
    }
  }

  @ParameterizedTest
  @CsvSource({A + ",true", A + ",false", C + ",true", C + ",false"})
  void aHoldGetsAFileThatIsErasedOnItsWay(String holder, boolean all) {
    whole = all;
    hold(holder, PAD);
    setRelay(20, 0.3);
    post(BOB, ERASED_MESSAGE, upload(BOB, "large", Sharing.noise(3 << 20)), "large");

    erase();

    federation.runFor(ofSeconds(5));
    assertThat(read(BOB)).isEqualTo(whole ? "not_found" : "ok");
    federation.runFor(ofMinutes(8));
    awaitStates(holder.equals(A) ? KEPT : ERASED, ERASED, holder.equals(C) ? KEPT : ERASED);
    assertThat(pad.rows(holder.equals(A) ? ALICE : CAROL, Keys.FILE)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyWaitsForAFileThatNobodyHas(boolean all) {
    whole = all;
    hold(C, PAD);
    attach(BOB, ERASED_MESSAGE, Sharing.digestOf(REPORT), "lost");

    erase();

    awaitStates(ERASED, ERASED, KEPT);
  }

  @Test
  void aHolderThatHasLeftDoesNotWaitForAFileThatItIsNotGiven() {
    whole = true;
    hold(C, PAD);
    federation.linkDown(C);
    attach(ALICE, ERASED_MESSAGE, upload(ALICE, "report", REPORT), "report");
    save(new Op.RemoveParticipant(CAROL));
    federation.heal(C);
    federation.runFor(ofSeconds(30));

    erase();

    awaitStates(ERASED, ERASED, KEPT);
  }

  @Test
  void manyFilesGoInSteps() {
    for (int i = 0; i < 300; i++) {
      String digest = upload(ALICE, "a", Sharing.noise(1 + i));
      post(ALICE, 1000 + i, digest, "a");
    }

    var _ =
        await(erasure(ALICE).messages(MessageChoice.newBuilder().setAuthor(ALICE).build(), true));
    erase(1000);

    awaitErased();
    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK) + pad.rows(CAROL, Keys.FILE_CHUNK)).isZero();
  }

  @Test
  void aStepThatMeetsANewHoldOnSomethingElseIsRepeated() {
    for (int i = 0; i < 260; i++) {
      post(ALICE, 1000 + i, upload(ALICE, "a", Sharing.noise(1 + i)), "a");
    }
    SimulatedNode leader = federation.domain(A).leader();
    federation.domain(A).nodes().forEach(node -> node.storage().setSyncTime(ofMillis(40)));
    AtomicBoolean stepped = new AtomicBoolean();
    requireNonNull(leader.domain().services())
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void applied(Command command) {
                stepped.compareAndSet(false, command.getBlanking().hasFiles());
              }
            });
    MessageChoice.Builder all = MessageChoice.newBuilder();
    LongStream.range(1000, 1260).forEach(all::addIds);
    long mark = await(erasure(ALICE).messages(all.build(), true)).getMessages().getMark();

    for (int i = 0; i < 5000 && !stepped.get(); i++) {
      var _ = new Records(leader.domain()).hold("b.test/other" + i % 10, "", 0);
      federation.runFor(ofMillis(7));
    }

    federation.await("it is dropped", ofMinutes(2), () -> hasDropped(leader, mark));
    federation.runFor(ofSeconds(5));
    assertThat(pad.rows(ALICE, Keys.FILE)).isZero();
  }

  @ParameterizedTest
  @CsvSource({ALICE + ",true", ALICE + ",false", CAROL + ",true", CAROL + ",false"})
  void aSuccessorGetsItsFilesBeforeTheyGo(String author, boolean all) {
    whole = all;
    String digest = upload(author, "large", Sharing.noise(9 << 20));
    attach(author, ERASED_MESSAGE, digest, "large");
    federation.await("it crosses", ofMinutes(2), () -> pad.rows(ALICE, Keys.FILE) == 1);
    save(new Op.RemoveParticipant(BOB));
    federation
        .domain(Names.domainOf(author))
        .nodes()
        .forEach(node -> node.storage().setSyncTime(ofMillis(100)));
    Sharing next = pad.succeed(author, "next");

    erase();

    federation.runFor(ofMinutes(3));
    assertThat(next.download(author, digest)).isEqualTo(digest);
    assertThat(pad.rows(author, Keys.FILE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPersonsRefusedTextAndUnattachedUploadsGoWithTheirMessages(boolean held) {
    var _ = upload(BOB, SECRET, ByteString.copyFromUtf8(SECRET));
    String shared = upload(BOB, "report", REPORT);
    attach(ALICE, 10, upload(ALICE, "report", REPORT), "report");
    federation.linkDown(B);
    var refused = post(BOB, "refused", SECRET);
    save(new Op.SetParticipant(BOB, Role.READER));
    federation.heal(B);
    assertThat(answer(refused)).isEqualTo("forbidden");
    assertThat(traces(B)).anyMatch(place -> place.endsWith("KEPT"));
    if (held) {
      hold(B, BOB);
    }

    MessageChoice all = MessageChoice.newBuilder().setAuthor(BOB).build();
    var _ = operate(B, records -> records.eraseMessages(PAD, all, true));

    awaitStates(ERASED, held ? KEPT : ERASED, ERASED);
    assertThat(pad.rows(BOB, Keys.FILE)).isEqualTo(held ? 2 : 1);
    assertThat(pad.download(BOB, shared)).isEqualTo(shared);
  }

  private static boolean hasDropped(SimulatedNode node, long mark) {
    var services = node.domain().services();
    var row = services == null ? null : services.ledger().erasures().ofMessages(PAD);
    return row != null && row.getMark() >= mark && row.getStageValue() > 0;
  }

  private String upload(String address, String name, ByteString bytes) {
    Iterator<ByteString> pieces = List.of(bytes, ByteString.EMPTY).iterator();
    CompletableFuture<Upload.Kept> upload =
        pad.access(address).add(name, 0, () -> completedFuture(pieces.next()));
    return await(upload).digest();
  }

  private void attach(String address, long message, String digest, String name) {
    post(address, message, digest, name);
    federation.runFor(ofSeconds(1));
  }

  private void post(String address, long message, String digest, String name) {
    Attributes attributes =
        Attributes.of(new Attachment(digest, name, 0, "text/plain").attributes());
    Change post =
        new Change.Plain(Change.post(message, 0, List.of(new Span(Attachment.ITEM, attributes))));
    assertThat(answer(write(address, "file " + message).apply(PAD, post))).isEqualTo("ok");
  }

  /** Bob's secret goes too, so that any trace of it is one of a file. */
  private void erase() {
    if (whole) {
      var _ = await(erasure(ALICE).erase());
    } else {
      erase(ERASED_MESSAGE);
    }
  }

  private void erase(long message) {
    var _ = await(erasure(ALICE).messages(choice(message), true));
  }

  private MessageChoice choice(long message) {
    return MessageChoice.newBuilder()
        .addIds(message)
        .addIds(write(BOB, "the secret").messageId())
        .build();
  }
}
