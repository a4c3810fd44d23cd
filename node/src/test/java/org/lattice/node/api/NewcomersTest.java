package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Conversation;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.node.api.Program.Answer;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Someone who is added cannot read what was deleted before they came. */
class NewcomersTest extends ApiFixture {
  private static final String SECRET = "hunter2";

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void noCallShowsWhatWasDeletedBefore(String domain) throws Exception {
    Answer posted = post(alice, "{'text':'the password is %s'}".formatted(SECRET));
    String message = pad + "/messages/" + posted.at("/message");
    alice.call("PATCH " + pad, "{'title':'%s'}".formatted(SECRET)).ok();
    alice.call("PATCH " + pad, "{'title':'Outage'}").ok();
    long deleted = delete(posted);
    Program carol = newcomer(domain);

    assertThat(from(carol)).isEqualTo(deleted);
    for (long version = 0; version < deleted; version++) {
      for (String path :
          List.of(
              pad + "?version=",
              message + "?version=",
              pad + "/changes?after=",
              pad + "/events?after=",
              pad + "/export?format=markdown&version=",
              pad + "/export?format=html&version=",
              pad + "/export?format=zip&version=")) {
        assertHidden(carol.call("GET " + path + version));
      }
      assertHidden(carol.call("GET " + pad + "/events", "", "Last-Event-ID", "" + version));
    }
    assertHidden(carol.call("GET " + pad + "/export?format=history"));
    assertHidden(carol.call("PATCH " + message, "{'version':2,'text':'how long was it?'}"));
    assertHidden(carol.call("DELETE " + message + "?version=2"));
    assertThat(carol.call("GET conversations?q=" + SECRET).ok().all("id")).isEmpty();
    String successor = carol.call("POST " + pad + "/successor", "{}").ok().at("/conversation");
    for (String path :
        List.of(
            pad,
            pad + "?version=" + deleted,
            pad + "/changes",
            pad + "/export",
            "conversations",
            "conversations/" + successor + "/changes")) {
      assertThat(carol.call("GET " + path).ok().text()).doesNotContain(SECRET);
    }
    assertThat(carol.call("GET " + pad + "/changes").all("type"))
        .containsExactly("set_participant");
    assertThat(bob.call("GET " + pad + "/changes").ok().text()).contains(SECRET);
  }

  @Test
  void whatIsDeletedAfterTheyCameStaysTheirsWhateverTheirRoleBecomes() throws Exception {
    delete(post(alice, "{'text':'early'}"));
    Program carol = newcomer("b.test");
    long from = from(carol);
    delete(post(alice, "{'text':'late'}"));
    carol.await(pad, setRole(carol, "reader"));

    assertThat(from(carol)).isEqualTo(from);
    assertThat(carol.call("GET " + pad + "/changes").ok().text()).contains("late");
  }

  @Test
  void aHistoryThatHasLostNothingIsWhole() throws Exception {
    post(alice, "{'text':'more'}");
    Program carol = newcomer("b.test");

    assertThat(from(carol)).isZero();
    carol.call("GET " + pad + "/export?format=history").ok();
  }

  @Test
  void someoneWhoWasRemovedBeforeTheyCameIsNotShown() throws Exception {
    Program lawyer = Program.signUp(a, "lawyer" + TESTS.get());
    var _ = setRole(lawyer, "reader");
    long removed = version(alice.call("DELETE " + pad + "/participants/" + lawyer.address()));
    Program carol = newcomer("b.test");

    assertThat(carol.call("GET " + pad + "/changes").ok().text()).doesNotContain(lawyer.address());
    assertThat(from(carol)).isEqualTo(removed);
  }

  @Test
  void onlyAnOwnerSharesTheHistoryAndHidesItAgain() throws Exception {
    delete(post(alice, "{'text':'%s'}".formatted(SECRET)));
    Program carol = newcomer("b.test");

    assertThat(carol.call("PATCH " + pad, "{'shareHistory':true}").at("/error"))
        .isEqualTo("forbidden");
    carol.call("PATCH " + pad, "{'attributes':{'history-shared':''}}").ok();
    try (RawSocket socket = new RawSocket(carol)) {
      socket.submit(id, 7, List.of(HistoryChoice.SHARED.by(carol.address())));
      assertThat(socket.next(ServerMessage::hasRefused).getRefused().getCode())
          .isEqualTo("forbidden");
    }
    assertHidden(carol.call("GET " + pad + "?version=2"));

    carol.await(pad, version(alice.call("PATCH " + pad, "{'shareHistory':true}")));
    assertThat(carol.call("GET " + pad + "/participants").at("/history/shared")).isEqualTo("true");
    assertThat(carol.call("GET " + pad + "?version=2").ok().text()).contains(SECRET);
    carol.call("GET " + pad + "/export?format=history").ok();

    carol.await(pad, version(alice.call("PATCH " + pad, "{'shareHistory':false}")));
    assertHidden(carol.call("GET " + pad + "?version=2"));
  }

  @Test
  void aCreatorCanShareFromTheStart() throws Exception {
    String body = "{'text':'x','shareHistory':true}";
    Answer created = alice.write("open", "POST conversations", body).ok();
    assertThat(alice.write("open", "POST conversations", body).text()).isEqualTo(created.text());
    pad = "conversations/" + created.at("/conversation");
    delete(created);

    assertThat(from(newcomer("b.test"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void aCreationThatSaysNothingHidesToo(String domain) throws Exception {
    String raw = "a.test/raw" + TESTS.get();
    try (RawSocket socket = new RawSocket(alice)) {
      socket.submit(raw, 7, List.of(List.of(new Op.SetParticipant(alice.address(), Role.OWNER))));
      assertThat(socket.next(ServerMessage::hasSaved).hasSaved()).isTrue();
    }
    pad = "conversations/" + raw;
    long deleted = delete(post(alice, "{'text':'%s'}".formatted(SECRET)));

    assertThat(from(newcomer(domain))).isEqualTo(deleted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void aSocketResumesFromNoEarlierVersion(String domain) throws Exception {
    Answer posted = post(alice, "{'text':'%s'}".formatted(SECRET));
    delete(posted);
    Program carol = newcomer(domain);

    for (ServerMessage answer :
        List.of(
            resume(carol, 0, Conversation.firstHash(id)),
            resume(carol, version(posted), hash(posted)),
            resume(carol, version(posted), Conversation.firstHash(id)))) {
      assertThat(answer.getClosed().getCause()).isEqualTo(Closed.Cause.REMOVED);
    }
    Answer start = carol.call("GET " + pad + "?version=" + from(carol));
    assertThat(resume(carol, version(start), hash(start)).hasResumed()).isTrue();
    try (RawSocket socket = new RawSocket(carol)) {
      socket.submit(id, 7, List.of(List.of(new Op.AddMessage(99, 0))));
      assertThat(socket.next(ServerMessage::hasSaved).hasSaved()).isTrue();
    }
  }

  @Test
  void someoneWhoComesBackMissesWhatWasDeletedMeanwhile() throws Exception {
    Answer seen = bob.call("GET " + pad);
    alice.call("DELETE " + pad + "/participants/" + bob.address()).ok();
    long deleted = delete(post(alice, "{'text':'%s'}".formatted(SECRET)));
    bob.await(pad, setRole(bob, "editor"));

    assertThat(from(bob)).isEqualTo(deleted);
    assertThat(resume(bob, version(seen), hash(seen)).getClosed().getCause())
        .isEqualTo(Closed.Cause.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void anOpenSocketEndsAtARemovalThatIsUndoneInTheSameRound(String domain) throws Exception {
    Program carol = newcomer(domain);
    try (RawSocket reader = new RawSocket(carol);
        RawSocket writer = new RawSocket(alice)) {
      reader.open(id);
      assertThat(reader.next(ServerMessage::hasSnapshot).hasSnapshot()).isTrue();
      writer.submit(
          id,
          7,
          List.of(
              List.of(new Op.RemoveParticipant(carol.address())),
              List.of(new Op.SetAttribute("title", SECRET)),
              List.of(new Op.SetAttribute("title", "Outage")),
              List.of(new Op.SetParticipant(carol.address(), Role.EDITOR))));

      ServerMessage end = reader.next(one -> one.hasClosed() || one.toString().contains(SECRET));
      assertThat(end.getClosed().getCause()).isEqualTo(Closed.Cause.REMOVED);
    }
  }

  @Test
  void anAccountThatIsNewerThanItsFirstInvitationBeginsAtTheSecond() throws Exception {
    String name = "late" + TESTS.get();
    Program unborn = new Program(bob.node(), name + "@b.test", "");
    bob.await(pad, setRole(unborn, "editor"));
    long deleted = delete(post(alice, "{'text':'%s'}".formatted(SECRET)));
    Program late = Program.signUp(b, name);
    late.await(pad, setRole(late, "editor"));

    assertThat(from(late)).isGreaterThanOrEqualTo(deleted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "b.test"})
  void aFileThatOnlyDeletedTextNamesIsKeptBack(String domain) throws Exception {
    Answer gone = upload(alice, "diagnosis.txt", SECRET);
    Answer kept = upload(alice, "plan.txt", "stays");
    Answer later = upload(alice, "draft.txt", "goes after they came");
    delete(attach(alice, gone));
    attach(alice, kept);
    Answer laterPost = attach(alice, later);
    Program carol = newcomer(domain);
    carol.await(pad, delete(laterPost));

    assertThat(download(carol, pad, gone).status()).isEqualTo(404);
    assertThat(download(carol, pad, kept).ok().text()).isEqualTo("stays");
    assertThat(download(carol, pad, later).ok().text()).isEqualTo("goes after they came");
    assertThat(download(bob, pad, gone).ok().text()).isEqualTo(SECRET);

    attach(carol, gone);
    attach(carol, kept);
    assertThat(download(carol, pad, gone).status()).isEqualTo(404);
    assertThat(download(carol, pad, kept).ok().text()).isEqualTo("stays");
    assertThat(carol.call("GET " + pad + "/export?format=zip").ok().text()).doesNotContain(SECRET);
    assertHidden(carol.call("POST " + pad + "/successor", "{}"));
    String forged =
        "{'attributes':{'origin':'%s#1#00'},'spans':[%s,%s]}".formatted(id, span(gone), span(kept));
    String claim = "conversations/" + carol.call("POST conversations", forged).at("/conversation");
    assertThat(download(carol, claim, kept).ok().text()).isEqualTo("stays");
    assertThat(download(carol, claim, gone).status()).isEqualTo(404);

    Answer own = download(carol, pad, upload(carol, "mine.txt", SECRET)).ok();
    assertThat(own.response().headers().firstValue("Content-Disposition").orElseThrow())
        .doesNotContain("diagnosis");
  }

  private Program newcomer(String domain) throws Exception {
    Program carol = Program.signUp(federation.domain(domain), "carol" + TESTS.get());
    carol.await(pad, setRole(carol, "editor"));
    return carol;
  }

  private long setRole(Program whose, String role) throws Exception {
    String path = pad + "/participants/" + whose.address();
    return version(alice.call("PUT " + path, "{'role':'%s'}".formatted(role)));
  }

  private long from(Program reader) throws Exception {
    return Long.parseLong(reader.call("GET " + pad + "/participants").ok().at("/history/from"));
  }

  private Answer post(Program author, String body) throws Exception {
    return author.call("POST " + pad + "/messages?wait=60", body).ok();
  }

  private long delete(Answer posted) throws Exception {
    String path = pad + "/messages/" + posted.at("/message");
    return version(alice.call("DELETE " + path + "?version=" + version(posted)));
  }

  private Answer upload(Program author, String name, String text) throws Exception {
    return author.upload(pad + "/files?name=" + name, BodyPublishers.ofString(text)).ok();
  }

  private Answer attach(Program author, Answer file) throws Exception {
    return post(author, "{'spans':[%s]}".formatted(span(file)));
  }

  private static String span(Answer file) {
    return file.json().get("span").toString();
  }

  private static Answer download(Program reader, String from, Answer file) throws Exception {
    return reader.call("GET " + from + "/files/" + file.at("/digest"));
  }

  private ServerMessage resume(Program reader, long version, ByteString hash) throws Exception {
    try (RawSocket socket = new RawSocket(reader)) {
      Open.Builder open = Open.newBuilder().setConversation(id).setVersion(version).setHash(hash);
      socket.send(ClientMessage.newBuilder().setOpen(open));
      return socket.next(one -> one.hasClosed() || one.hasResumed() || one.hasUpdate());
    }
  }

  private static long version(Answer answer) {
    return Long.parseLong(answer.ok().at("/version"));
  }

  private static ByteString hash(Answer answer) {
    return ByteString.copyFrom(HexFormat.of().parseHex(answer.at("/hash")));
  }

  private static void assertHidden(Answer answer) {
    assertThat(answer.status()).as(answer::text).isEqualTo(403);
    assertThat(answer.at("/error")).isEqualTo("history_hidden");
  }
}
