package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Names;
import org.lattice.document.proto.DocumentProto;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.api.Program.Events;
import org.lattice.node.http.HttpServer;
import org.lattice.node.launch.LocalNode;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.proto.ClientProto.Update;
import org.lattice.trust.RootTrust;

class HttpApiTest extends ApiFixture {
  @Test
  void editsAtAnOldVersionMergeAndEveryVersionCanBeRead() throws Exception {
    alice
        .call("PATCH " + first, "{'version':1,'edits':[{'position':2,'insert':'the main '}]}")
        .ok();
    Answer saved =
        bob.call(
            "PATCH " + first + "?wait=60",
            """
            {'version':1,'edits':[{'position':2,'format':2,'attributes':{'bold':'1'}},
              {'position':8,'delete':4,'insert':'up'}]}""");

    Answer now = bob.call("GET " + pad);
    assertThat(now.at("/messages/0/text")).isEqualTo("🔥 the main db is up");
    assertThat(now.at("/messages/0/spans/1/text")).isEqualTo("db");
    assertThat(now.at("/hash")).isEqualTo(saved.at("/hash"));
    assertThat(bob.call("GET " + first + "?version=2").at("/message/text"))
        .isEqualTo("🔥 the main db is down");
    assertThat(bob.call("GET " + pad + "?version=1").all("text")).containsExactly("🔥 db is down");
    assertThat(bob.call("GET " + pad + "?version=0").all("text")).isEmpty();
    byte[] content =
        bob.call("GET " + pad, "", "Accept", "application/x-protobuf").response().body();
    assertThat(DocumentProto.Content.parseFrom(content).getParticipantsCount()).isEqualTo(2);
  }

  @Test
  void aFileOfAnyLengthGoesFromOneDomainToTheOtherAndIsNeverAPage() throws Exception {
    byte[] bytes = new byte[HttpServer.MAX_BODY_BYTES + 1];
    new Random(1).nextBytes(bytes);
    Answer added = bob.upload(pad + "/files?name=r%C3%A9/x.svg", BodyPublishers.ofByteArray(bytes));
    assertThat(added.ok().at("/span/attributes/file-type")).isEqualTo("image/svg+xml");
    String spans = "{'spans':[%s]}".formatted(added.json().get("span"));
    bob.call("POST " + pad + "/messages?wait=60", spans).ok();

    Answer file = alice.call("GET " + pad + "/files/" + added.at("/digest") + "?wait=60").ok();

    assertThat(file.response().body()).isEqualTo(bytes);
    assertThat(file.response().headers().map())
        .containsEntry("content-type", List.of("application/octet-stream"))
        .containsEntry("content-security-policy", List.of("default-src 'none'; sandbox"))
        .containsEntry(
            "content-disposition",
            List.of("attachment; filename=\"r__x.svg\"; filename*=UTF-8''r%C3%A9_x.svg"));
    var chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(bytes));
    assertThat(alice.upload(pad + "/files?name=x", chunked).ok().at("/digest"))
        .isEqualTo(added.at("/digest"));
    assertThat(alice.call("GET " + pad + "/files/" + "0".repeat(64)).status()).isEqualTo(404);
  }

  @Test
  void anUploadIsRefusedOrInvitedBeforeItsBodyIsSent() throws Exception {
    Program reader = Program.signUp(a, "reader" + TESTS.get());
    alice.call("PUT " + pad + "/participants/" + reader.address(), "{'role':'reader'}").ok();

    assertThat(alice.announce(pad + "/files?name=x", (100 << 20) + 1)).contains("413");
    assertThat(reader.announce(pad + "/files?name=x", 1)).contains("403");
    assertThat(alice.announce(pad + "/files?name=x", 100 << 20)).contains("100 Continue");
  }

  @Test
  void aSuccessorHasThePresentTextFilesAndPeopleButNoHistory() throws Exception {
    Answer secret = alice.call("POST " + pad + "/files?name=old.txt", "hunter2").ok();
    Answer chart = alice.call("POST " + pad + "/files?name=a%20chart.png", "bars").ok();
    String replace = "{'version':%d,'spans':[{'text':'%s'},%s]}";
    alice.call("PATCH " + first, replace.formatted(1, "hunter2", secret.json().get("span"))).ok();
    alice.call("PATCH " + first, replace.formatted(2, "See ", chart.json().get("span"))).ok();
    bob.await(pad, 3);

    for (Program caller : List.of(alice, bob)) {
      Answer made = caller.write("key", "POST " + pad + "/successor", "");
      assertThat(made.status()).as(made::text).isEqualTo(201);
      assertThat(made.at("/conversation")).startsWith(Names.domainOf(caller.address()));
      String next = "conversations/" + made.at("/conversation");
      alice.await(next, 2);
      Answer read = alice.call("GET " + next);
      assertThat(read.at("/messages/0/text")).isEqualTo("See \uFFFC");
      assertThat(read.at("/attributes/origin"))
          .isEqualTo(id + "#3#" + alice.call("GET " + pad).at("/hash"));
      assertThat(read.all("address")).containsExactly(alice.address(), bob.address());
      assertThat(alice.call("GET " + next + "/changes").text()).doesNotContain("hunter2");
      assertThat(alice.call("GET " + next + "/files/" + secret.at("/digest")).status())
          .isEqualTo(404);
      assertThat(alice.call("GET " + next + "/files/" + chart.at("/digest") + "?wait=60").text())
          .isEqualTo("bars");
      assertThat(alice.call("GET " + next + "/export").text())
          .contains(
              "copied from a message by " + alice.address(),
              "a chart.png, file " + chart.at("/digest"));
      assertThat(caller.write("key", "POST " + pad + "/successor", "").text())
          .isEqualTo(made.text());
      assertThat(
              caller.write("key", "POST " + pad + "/successor", "{'participants':[]}").at("/error"))
          .isEqualTo("key_reused");
    }
  }

  @Test
  void aZipExportHasTheFilesAndListsThoseThatItLacks() throws Exception {
    Answer chart = alice.call("POST " + pad + "/files?name=a%20chart.png", "bars").ok();
    String lost =
        "{'text':'\uFFFC','attributes':{'file':'%s','file-name':'../x'}}".formatted("0".repeat(64));
    alice
        .call(
            "POST " + pad + "/messages",
            "{'spans':[%s,%s]}".formatted(lost, chart.json().get("span")))
        .ok();

    byte[] bytes = alice.call("GET " + pad + "/export?format=zip").ok().response().body();

    Map<String, String> entries = new HashMap<>();
    try (var zip = new ZipInputStream(new ByteArrayInputStream(bytes))) {
      for (var entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        entries.put(entry.getName(), new String(zip.readAllBytes(), UTF_8));
      }
    }
    String folder = "files/" + chart.at("/digest");
    assertThat(entries).hasSize(3).containsEntry(folder + "/a chart.png", "bars");
    assertThat(entries.get("conversation.html"))
        .contains("<img src=\"" + folder + "/a%20chart.png");
    assertThat(entries.get("missing-files.txt")).contains("0/.._x: ");
  }

  @Test
  void makingOneselfOwnerIsNoCreation() throws Exception {
    Program editor = Program.signUp(a, "editor" + TESTS.get());
    alice.call("PUT " + pad + "/participants/" + editor.address(), "{'role':'editor'}").ok();

    String promote = "PUT " + pad + "/participants/";
    assertThat(alice.call(promote + alice.address(), "{'role':'owner'}").status()).isEqualTo(200);
    assertThat(editor.call(promote + editor.address(), "{'role':'owner'}").status()).isEqualTo(403);
  }

  @Test
  void mistypedInvitationsAreRefusedOrShown() throws Exception {
    String invite = "PUT " + pad + "/participants/";
    assertThat(bob.call("GET addresses/Alcie@B.test").at("/status")).isEqualTo("unknown");
    assertThat(bob.call(invite + "alcie@a.test?wait=60", "{'role':'editor'}").at("/error"))
        .isEqualTo("unknown_account");
    String late = "late" + TESTS.get();
    alice.call(invite + late + "@B.TEST.", "{'role':'editor'}").ok();
    alice.call(invite + "zoe@b%C3%BCcher.test", "{'role':'editor'}").ok();
    bob.await(pad, 5);

    Answer people = bob.call("GET " + pad + "/participants");
    assertThat(people.all("address")).endsWith(late + "@b.test", "zoe@xn--bcher-kva.test");
    assertThat(people.all("status")).containsExactly("unknown", "undelivered");
    assertThat(bob.call("GET " + pad).all("status")).isEqualTo(people.all("status"));
    Program newcomer = Program.signUp(b, late);
    assertThat(newcomer.call("GET " + pad).status()).isEqualTo(404);
    assertThat(newcomer.call("POST " + pad + "/messages", "{'text':'x'}").status()).isEqualTo(404);
  }

  @Test
  void aPrivateReplyTakesNoOutsider() throws Exception {
    Program outsider = Program.signUp(a, "outsider" + TESTS.get());
    String reply =
        "{'attributes':{'parent':'%s#1'},'participants':[{'address':'%s','role':'editor'}]}"
            .formatted(id, bob.address());

    assertThat(outsider.call("POST conversations", reply).status()).isEqualTo(403);
    String own = alice.call("POST conversations", reply).ok().at("/conversation");
    String invite = "PUT conversations/" + own + "/participants/" + outsider.address();
    assertThat(alice.call(invite, "{'role':'reader'}").status()).isEqualTo(403);
  }

  @Test
  void searchAndUnreadCountsGoByWhatPeopleSee() throws Exception {
    assertThat(bob.call("GET conversations").at("/conversations/0/invited")).isEqualTo("true");
    String message =
        alice
            .call("POST " + pad + "/messages", "{'text':'Cafe\\u0301 in C++'}")
            .ok()
            .at("/message");
    bob.await(pad, 2);
    bob.call("PUT " + pad + "/read", "{'version':2}").ok();
    assertThat(bob.call("GET unread").at("/conversations")).isEqualTo("0");

    String anchor = "{'version':2,'edits':[{'position':2,'insert':'\\ufffc'}]}";
    alice.call("PATCH " + pad + "/messages/" + message, anchor).ok();
    alice.call("POST " + pad + "/messages", "{'parent':%s,'text':'c'}".formatted(message)).ok();
    bob.await(pad, 4);

    assertThat(bob.call("GET unread").at("/messages")).isEqualTo("1");
    for (String query : List.of("caf%C3%A9", "CAFE", "C%2B%2B")) {
      assertThat(bob.call("GET conversations?q=" + query).all("match")).containsExactly(message);
    }
  }

  @Test
  void replacingAndDeletingSpareWhatWasTypedSince() throws Exception {
    alice.call("PATCH " + first, "{'version':1,'edits':[{'position':12,'insert':'!'}]}").ok();

    alice.call("PATCH " + first, "{'version':1,'text':'All well'}").ok();
    assertThat(alice.call("GET " + first).at("/message/text")).isEqualTo("All well!");

    alice.call("DELETE " + first + "?version=2").ok();
    Answer deleted = alice.call("GET " + first);
    assertThat(deleted.at("/message/text")).isEqualTo("All well");
    assertThat(deleted.at("/message/deleted")).isEqualTo("true");
  }

  @Test
  void aRepeatThroughAnyNodeGetsTheFirstAnswer() throws Exception {
    String post = "POST " + pad + "/messages?wait=60";
    Answer saved = bob.write("k", post, "{'text':'once'}");
    assertThat(saved.status()).isEqualTo(201);
    alice.write("k", post, "{'text':'her own key'}").ok();

    for (URI node : b.urls()) {
      assertThat(bob.through(node).write("k", post, "{'text':'once'}").text())
          .isEqualTo(saved.text());
    }
    assertThat(bob.write("k", post, "{'text':'other'}").at("/error")).isEqualTo("key_reused");

    String leave = "DELETE " + pad + "/participants/" + bob.address() + "?wait=60";
    assertThat(bob.write("bye", leave, "").ok().text())
        .isEqualTo(bob.write("bye", leave, "").text());
    assertThat(alice.call("GET " + pad).at("/version")).isEqualTo("4");
  }

  @Test
  void aWriteIsHeldWhileTheHostIsAwayThenSavedOrRefused() throws Exception {
    String post = "POST " + pad + "/messages";
    String promote = "PUT " + pad + "/participants/" + bob.address();
    federation.relay().getFirst().kill();
    try {
      Answer held = bob.write("post", post + "?wait=0", "{'text':'anyone?'}");
      assertThat(held.status()).isEqualTo(202);
      assertThat(held.at("/state")).isEqualTo("held");
      bob.write("orphan", post + "?wait=0", "{'parent':7,'text':'keep me'}").ok();
      assertThat(bob.write("post", post + "?wait=0", "{'text':'else'}").status()).isEqualTo(422);
    } finally {
      federation.relay().getFirst().start();
    }

    assertThat(bob.write("post", post + "?wait=60", "{'text':'anyone?'}").at("/version"))
        .isEqualTo("2");
    Answer refused = bob.write("orphan", post + "?wait=60", "{'parent':7,'text':'keep me'}");
    assertThat(refused.at("/state")).isEqualTo("refused");
    assertThat(refused.at("/error")).isEqualTo("no_message");
    assertThat(bob.call(promote + "?wait=60", "{'role':'owner'}").status()).isEqualTo(403);

    Answer kept = bob.call("GET refused");
    assertThat(kept.all("text")).containsExactly("keep me");
    alice.call("DELETE refused/" + kept.at("/refused/0/id")).ok();
    assertThat(bob.call("GET refused").all("text")).hasSize(1);
    bob.call("DELETE refused/" + kept.at("/refused/0/id")).ok();
    assertThat(bob.call("GET refused").all("text")).isEmpty();
  }

  @Test
  void aStreamResumesOnAnotherNodeAndEndsAtRemoval() throws Exception {
    try (Events events = bob.follow(pad + "/events")) {
      assertThat(events.next()).isEqualTo("id: 1 event: ready data: {'version':1}");
      alice.call("PATCH " + pad, "{'title':'Over'}").ok();
      assertThat(events.next())
          .startsWith("id: 2 event: change")
          .endsWith("'ops':[{'type':'set_attribute','key':'title','value':'Over'}]}");
    }
    alice.call("POST " + pad + "/messages", "{'text':'missed\\n\\ndata: forged'}").ok();

    Program moved = bob.through(b.urls().getLast());
    try (Events events = moved.follow(pad + "/events?after=0", "Last-Event-ID", "2")) {
      assertThat(events.next()).startsWith("id: 2 event: ready");
      assertThat(events.next()).startsWith("id: 3 event: change").contains("forged");
      alice.call("DELETE " + pad + "/participants/" + bob.address()).ok();
      assertThat(events.next()).startsWith("id: 4 event: change");
      assertThat(events.next()).isEqualTo("event: end data: {'cause':'removed'}");
      assertThat(events.next()).isEqualTo("closed");
    }
  }

  @Test
  void aLongBacklogIsStreamedInOrderBeforeWhatFollows() throws Exception {
    for (int i = 0; i < 250; i++) {
      alice.call("PATCH " + pad, "{'title':'" + i + "'}").ok();
    }
    joinIntoBlocks();

    try (Events events = alice.follow(pad + "/events?after=0")) {
      alice.call("PATCH " + pad, "{'title':'Over'}").ok();
      for (int version = 0; version <= 252; version++) {
        assertThat(events.next()).startsWith("id: " + version + " ");
      }
    }
  }

  /** Makes the node join the versions into blocks, which it then sends whole. */
  void joinIntoBlocks() throws Exception {
    a.admin().backup(OutputStream.nullOutputStream());
  }

  @Test
  void theInboxShowsWhatIsNew() throws Exception {
    try (Events events = bob.follow("events")) {
      assertThat(events.next()).startsWith("event: ready");
      alice.call("POST " + pad + "/messages", "{'text':'Failing over'}").ok();
      assertThat(events.next()).isEqualTo("event: changed data: {'conversation':'" + id + "'}");
    }
    bob.await(pad, 2);
    assertThat(bob.call("GET conversations").at("/conversations/0/unread")).isEqualTo("2");

    bob.call("PUT " + pad + "/read", "{'version':1}").ok();

    Answer found = bob.through(b.urls().getLast()).call("GET conversations?q=OUTAGE+down");
    assertThat(found.at("/conversations/0/unread")).isEqualTo("1");
    assertThat(found.at("/conversations/0/snippet")).isEqualTo("🔥 db is down");
    assertThat(bob.call("GET " + pad + "/entry").at("/recency"))
        .isEqualTo(found.at("/conversations/0/recency"));
    assertThat(bob.call("GET " + pad + "/entry").at("/unread")).isEqualTo("1");
  }

  @Test
  void historyComesInPagesAndExports() throws Exception {
    alice.call("PATCH " + first, "{'version':1,'edits':[{'position':0,'delete':2}]}").ok();

    assertThat(alice.call("GET " + pad + "/changes?limit=1").at("/more")).isEqualTo("true");
    assertThat(alice.call("GET " + pad + "/changes?after=1").at("/changes/0/ops/0/steps/0/delete"))
        .isEqualTo("2");
    assertThat(alice.call("GET " + pad + "/changes?after=2").at("/more")).isEqualTo("false");
    Answer binary = alice.call("GET " + pad + "/changes", "", "Accept", "application/x-protobuf");
    assertThat(Update.parseFrom(binary.response().body()).getChangesCount()).isEqualTo(2);
    assertThat(binary.response().headers().firstValue("Lattice-More")).contains("false");
    Answer part =
        alice.call("GET " + pad + "/changes?limit=1", "", "Accept", "application/x-protobuf");
    assertThat(part.response().headers().firstValue("Lattice-More")).contains("true");
    assertThat(alice.call("GET " + pad + "/export?format=html").text()).contains(">db is down</p>");
    assertThat(alice.call("GET " + pad + "/export?version=1").text()).contains("🔥 db is down");

    bob.await(pad, 2);
    byte[] history = bob.call("GET " + pad + "/export?format=history").ok().response().body();
    var audit =
        ExportAudit.of(
            new ByteArrayInputStream(history),
            new RootTrust(keys.roots()),
            System.currentTimeMillis());
    assertThat(Bodies.hex(audit.document().hash())).isEqualTo(alice.call("GET " + pad).at("/hash"));
  }

  @Test
  void anOutsiderCannotTellAConversationFromNone() throws Exception {
    for (Program outsider : List.of(Program.signUp(a, "eve"), Program.signUp(b, "eve"))) {
      for (UserApi.Route route : UserApi.routes()) {
        if (route.path().contains("{host}")) {
          Answer real = probe(outsider, route, id);
          assertThat(real.status()).as(route.path()).isEqualTo(404);
          assertThat(real.text().replace(id, "a.test/none"))
              .isEqualTo(probe(outsider, route, "a.test/none").text());
        }
      }
      assertThat(outsider.call("GET " + pad + "/export?format=history").status()).isEqualTo(404);
      assertThat(outsider.call("GET conversations?q=down").all("id")).isEmpty();
    }
  }

  @Test
  void badInputGetsAClearErrorAndChangesNothing() throws Exception {
    String post = "POST " + pad + "/messages";
    String edit = "PATCH " + first;
    String[][] cases = {
      {post, "", "400", "not JSON"},
      {post, "{}", "400", "either text or spans"},
      {post, "{'txt':'x'}", "400", "no field txt"},
      {post, "{'text':'\\ud800'}", "400", "surrogate"},
      {post, "{'text':'x','parent':-1}", "400", "parent id"},
      {post, "{'text':'" + "x".repeat(300_000) + "'}", "400", "at most 262144 bytes"},
      {post, "{'spans':[{'text':'x','attributes':{'a b':'1'}}]}", "400", "attribute key"},
      {post, "{'spans':[{'text':'x','attributes':{'bold':null}}]}", "400", "is a string"},
      {post + "?wiat=1", "{'text':'x'}", "400", "no query parameter wiat"},
      {post, "{'spans':[{'text':'x','attributes':{'bold':true}}]}", "400", "bold is malformed"},
      {"GET " + pad + "/changes?version=1", "", "400", "no query parameter version"},
      {post + "?wait=soon", "{'text':'x'}", "400", "wait must be"},
      {edit, "{'text':'x'}", "400", "version is missing"},
      {edit, "{'version':9,'text':'x'}", "400", "the newest is 1"},
      {edit, "{'version':-1,'text':'x'}", "400", "no version -1"},
      {edit, "{'version':1,'edits':[{'position':0}]}", "400", "An edit has"},
      {edit, "{'version':1,'edits':[{'position':13,'insert':'x'}]}", "422", "outside"},
      {edit, "{'version':1,'edits':[{'position':1,'delete':2147483647}]}", "422", "outside"},
      {
        edit,
        "{'version':1,'edits':[{'position':1,'delete':3},{'position':2,'delete':1}]}",
        "422",
        "ascend"
      },
      {"PATCH " + pad + "/messages/7", "{'version':1,'text':'x'}", "404", "no message 7"},
      {"GET " + pad + "/messages/x", "", "400", "id is a number"},
      {"GET " + pad + "/messages/7?version=0", "", "404", "no message 7"},
      {"DELETE " + first, "", "400", "?version="},
      {"PUT " + pad + "/participants/Bob", "{'role':'editor'}", "400", "name@domain"},
      {
        "PUT " + pad + "/participants/x@b.test",
        "{'role':'boss'}",
        "400",
        "owner, editor, contributor or"
      },
      {"DELETE " + pad + "/participants/" + alice.address(), "", "409", "owner"},
      {"POST conversations", "{'name':'../x'}", "400", "A name is"},
      {"POST conversations", "{'name':'" + id.substring(7) + "'}", "409", "exists already"},
      {"GET conversations/a_b.test/x", "", "400", "host-domain/name"},
      {"GET conversations?after=x", "", "400", "next of an earlier page"},
      {"GET conversations?limit=0", "", "400", "limit must be"},
      {"GET conversations?parent=x", "", "400", "parent must be"},
      {"GET " + pad + "/events?after=9", "", "400", "the newest is 1"},
      {"GET " + pad + "/export?format=pdf", "", "400", "markdown, html, zip or history"},
      {"PUT " + pad + "/read", "{'version':9}", "400", "0 to 1"},
      {"DELETE refused/x", "", "400", "not a refused text"},
      {"POST tokens", "{'label':' '}", "400", "label"}
    };
    for (String[] bad : cases) {
      Answer answer = alice.call(bad[0], bad[1]);
      assertThat(answer.status() + " " + answer.at("/message"))
          .as(bad[0])
          .startsWith(bad[2])
          .contains(bad[3]);
    }
    assertThat(alice.call("GET " + pad).at("/version")).isEqualTo("1");
  }

  @Test
  void theNodeServesItsDescription() throws Exception {
    var request = alice.request("GET openapi.yaml", "");

    assertThat(Program.HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body())
        .startsWith("openapi: 3.1");
    assertThat(alice.call("GET server").at("/domain")).isEqualTo("a.test");
  }

  @Test
  void theCurlTourRuns() throws Exception {
    Process tour = example("tour.sh", bob.address());

    String output = new String(tour.getInputStream().readAllBytes(), UTF_8);

    assertThat(tour.waitFor()).as(output).isZero();
    assertThat(output)
        .containsSubsequence(
            "At version 1: Status: investigating",
            "Found: Checkout is down",
            "id: 4\nid: 5\n# Checkout is down",
            bob.address() + " (editor)",
            "(summary)\n\nStatus: resolved")
        .containsOnlyOnce("> Rolling back `v2.4`");
  }

  @Test
  void theAlertBotOutlivesItsNodeAndCanBeRunAgain() throws Exception {
    LocalNode node = a.nodes().getFirst();
    Process bot = example("alert-bot.py", "disk-1", "Disk full", bob.address());
    String alert;
    try (BufferedReader output = bot.inputReader(UTF_8)) {
      alert = "conversations/" + output.readLine();
      bob.await(alert, 1);
      node.process().kill();
      bob.call("POST " + alert + "/messages", "{'text':'looking'}").ok();
      bob.call("POST " + alert + "/messages", "{'text':'Ack, on it'}").ok();
      assertThat(output.readLine()).isEqualTo("acknowledged by " + bob.address());
    } finally {
      bot.destroy();
      node.process().start();
      node.awaitReady();
    }

    assertThat(example("alert-bot.py", "disk-1", "Disk full", bob.address()).waitFor()).isZero();
    assertThat(alice.call("GET " + alert).all("text"))
        .containsExactlyInAnyOrder(
            "Taken by " + bob.address() + ": Disk full",
            "looking",
            "Ack, on it",
            "Thanks. Paging stopped.");
  }

  @Test
  void theAlertBotTakesNoHalfTypedWordForAnAcknowledgement() throws Exception {
    Process bot = example("alert-bot.py", "disk-2", "Disk full", bob.address());
    try (BufferedReader output = bot.inputReader(UTF_8)) {
      String alert = "conversations/" + output.readLine();
      bob.await(alert, 1);
      Answer typed = bob.call("POST " + alert + "/messages?wait=60", "{'text':'ack'}").ok();
      bob.call(
              "PATCH " + alert + "/messages/" + typed.at("/message") + "?wait=60",
              "{'version':%s,'edits':[{'position':3,'insert':'ing is not possible'}]}"
                  .formatted(typed.at("/version")))
          .ok();
      alice.call("POST " + alert + "/messages", "{'text':'ack'}").ok();
      assertThat(output.readLine()).isEqualTo("acknowledged by " + alice.address());
    } finally {
      bot.destroy();
    }
  }

  private Process example(String file, String... arguments) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(Path.of("..", "examples", file).toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("LATTICE_URL", alice.node().toString());
    builder.environment().put("LATTICE_TOKEN", alice.token());
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
