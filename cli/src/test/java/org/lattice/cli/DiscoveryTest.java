package org.lattice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalNode;
import tools.jackson.databind.JsonNode;

/** An operator exports conversations for people to read, from a domain that has split. */
class DiscoveryTest extends OperationsFixture {
  private static final String ALICE = "alice" + SECRET;

  @BeforeAll
  static void split() throws Exception {
    alpha.admin().halve(0);
    for (LocalNode node : alpha.nodes()) {
      await()
          .atMost(User.PATIENCE)
          .until(node.admin()::status, status -> status.shards().size() == 2 && status.serving());
    }
  }

  @Test
  void anExportHasThePresentTextWhatWasDeletedAndTheFiles() throws Exception {
    String pad = create("whole", "'title':'Plans ✈','text':'the code is 4711'");
    String first = pad + "/messages/" + call("GET", pad, "").at("/messages/0/id");
    for (int version = 1; version <= 4; version++) {
      call(
          "PATCH",
          first,
          "{'version':%d,'edits':[{'position':%d,'delete':1}]}".formatted(version, 16 - version));
    }
    JsonNode file = call("POST", pad + "/files?name=r%C3%A9sum%C3%A9.txt", PRIVATE);
    JsonNode post = call("POST", pad + "/messages", "{'spans':[" + file.get("span") + "]}");
    call("DELETE", pad + "/messages/" + post.get("message") + "?version=6", "");

    Map<String, String> zip = discover();

    JsonNode record = Json.MAPPER.readTree(zip.get("alpha.test/whole/conversation.json"));
    assertThat(record.at("/messages/0/text").asString()).isEqualTo("the code is ");
    assertThat(record.at("/messages/1/deleted").asBoolean()).isTrue();
    assertThat(record.get("events").findValuesAsString("text")).containsExactly("4711", "\uFFFC");
    assertThat(record.get("events").findValuesAsString("by")).containsOnly("alice@alpha.test");
    String digest = file.get("digest").asString();
    assertThat(zip).containsEntry("alpha.test/whole/files/" + digest + "/résumé.txt", PRIVATE);
    assertThat(zip.get("index.json")).contains("Plans ✈");
    assertThat(audited(2))
        .contains(
            "export 127.0.0.1 admin alpha.test/whole record",
            "download 127.0.0.1 admin alpha.test/whole " + digest);
  }

  @Test
  void aPersonsExportHasWhatChangedWhileTheyTookPartInThePeriod() throws Exception {
    alpha.addAccount("carol", "carol" + SECRET);
    String with = "'text':'before','participants':[{'address':'%s','role':'reader'}]";
    String stays = create("stays", with.formatted("carol@alpha.test"));
    String left = create("left", with.formatted("carol@alpha.test"));
    create("quiet", with.formatted("carol@alpha.test"));
    String partner = create("partner", with.formatted("dan@beta.test"));
    call("DELETE", left + "/participants/carol@alpha.test", "");
    String from = aMomentLater();
    for (String pad : List.of(stays, left, partner)) {
      call("POST", pad + "/messages", "{'text':'during'}");
    }
    String to = aMomentLater();
    call("POST", stays + "/messages", "{'text':'after'}");

    Map<String, String> zip = discover("--person", "Carol", "--from", from, "--to", to);

    assertThat(zip).containsOnlyKeys("alpha.test/stays/conversation.json", "index.json");
    assertThat(zip.get("alpha.test/stays/conversation.json"))
        .contains("during")
        .doesNotContain("\"before\"", "after");
    assertThat(discover("--person", "carol")).hasSize(4);
    assertThat(discover("--person", "dan@beta.test"))
        .containsOnlyKeys("alpha.test/partner/conversation.json", "index.json");
    assertThat(discover("--to", "2001-01-01")).containsOnlyKeys("index.json");

    String open = create("open", "'text':'for all'");
    call("PUT", open + "/participants/_open@alpha.test", "{'role':'reader'}");
    assertThat(discover("--person", "carol")).containsKey("alpha.test/open/conversation.json");
    assertThat(discover("--person", "dan@beta.test")).hasSize(2);
    call("DELETE", open + "/participants/_open@alpha.test", "");
  }

  @Test
  void aFileThatNobodyHasIsNamedAsMissing() throws Exception {
    alpha.addAccount("erin", "erin" + SECRET);
    String from = aMomentLater();
    String item = "{'text':'\uFFFC','attributes':{'file':'%s'}}".formatted("0".repeat(64));
    String body = "{\"name\":\"lacks\",\"spans\":[" + item.replace('\'', '"') + "]}";
    assertThat(http("POST", "/v1/conversations", "erin" + SECRET, body).statusCode())
        .isEqualTo(201);
    Path file = dir.resolve("lacks.zip");

    Run run = on(2, "discover", file, "--person", "erin", "--from", from);

    assertThat(run.status()).as(run.output()).isEqualTo(3);
    assertThat(Json.MAPPER.readTree(unzip(file).get("index.json")).at("/missing/0/file").asString())
        .contains("0".repeat(64));
  }

  @Test
  void mistakesAreNamedAndSaveNothing() throws Exception {
    Path file = dir.resolve("mistake.zip");
    assertThat(on(2, "discover", file, "--from", "31.1.2027").fails()).contains("2027-01-31");
    assertThat(on(2, "discover", file, "--from", "2027-02-01", "--to", "2027-01-31").fails())
        .contains("ends before it begins");
    assertThat(on(2, "discover", file, "--person", "nobody").fails()).contains("no account");
    assertThat(on(2, "discover", file, "--person", "a b@c").fails()).contains("not an address");
    assertThat(file).doesNotExist();
    Map.of(
            "record?conversation=alpha.test/none",
            404,
            "record?conversation=none",
            400,
            "record?conversation=alpha.test/none&to=soon",
            400,
            "heads?person=x",
            400,
            "file?conversation=alpha.test/none&digest=1",
            400,
            "file?conversation=alpha.test/none&digest=" + "0".repeat(64),
            404)
        .forEach(
            (path, status) ->
                assertThat(path)
                    .satisfies(
                        _ ->
                            assertThat(
                                    http("GET", "/admin/" + path, adminSecret(), "").statusCode())
                                .isEqualTo(status)));
  }

  @Test
  void aUsersExportsAndDownloadsAreLogged() throws Exception {
    String pad = create("logged", "'text':'x'");
    String digest = call("POST", pad + "/files?name=" + PRIVATE, PRIVATE).get("digest").asString();
    http("GET", pad + "/files/" + digest, ALICE, "");
    http("GET", pad + "/export?format=html", ALICE, "");

    assertThat(audited(2))
        .anyMatch(line -> line.matches("download 127.0.0.1 alice .* alpha.test/logged " + digest))
        .anyMatch(line -> line.matches("export 127.0.0.1 alice .* alpha.test/logged html"));
  }

  private static String create(String name, String fields) throws Exception {
    call("POST", "/v1/conversations", "{'name':'%s',%s}".formatted(name, fields));
    return "/v1/conversations/alpha.test/" + name;
  }

  private static JsonNode call(String method, String path, String json) throws Exception {
    HttpResponse<String> answer = http(method, path, ALICE, json.replace('\'', '"'));
    assertThat(answer.statusCode()).as(answer.body()).isBetween(200, 201);
    return Json.MAPPER.readTree(answer.body());
  }

  /** No entry shares its millisecond. */
  private static String aMomentLater() throws InterruptedException {
    Thread.sleep(5);
    String now = InstantSource.system().instant().toString();
    Thread.sleep(5);
    return now;
  }

  private static Map<String, String> discover(Object... options) throws IOException {
    Path file = dir.resolve(UUID.randomUUID() + ".zip");
    List<Object> words = new ArrayList<>(List.of("discover", file));
    words.addAll(List.of(options));
    Run run = on(2, words.toArray());
    assertThat(file).as(run.output()).exists();
    return unzip(file);
  }

  private static Map<String, String> unzip(Path file) throws IOException {
    Map<String, String> texts = new TreeMap<>();
    try (ZipFile zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        texts.put(entry.getName(), new String(zip.getInputStream(entry).readAllBytes(), UTF_8));
      }
    }
    return texts;
  }
}
