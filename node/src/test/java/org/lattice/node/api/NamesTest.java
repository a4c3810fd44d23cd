package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.document.Names;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import tools.jackson.databind.JsonNode;

/** The host, a.test, has three shards. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamesTest {
  private static LocalFederation federation;
  private static LocalDomain a;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    federation =
        LocalFederation.start(
            LocalFederation.Options.of(dir, List.of("a.test", "b.test", "c.test"))
                .withFaultInjection());
    a = federation.domain("a.test");
    ApiFixture.splitTwice(a);
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @Test
  void anyWordsBeginningFindsSomeoneUntilTheyAreRenamedOrDisabled() throws Exception {
    Program seeker = person("seeker@a.test", "");
    Program zoe = person("u123@a.test", "Zoë O’Neil-Müller");
    var _ = person("zo.bot@a.test", "");

    for (String text : List.of("ZOE", "mul zo", "o'ne", "oneil", "u12", "u123@", "U123@a.te")) {
      assertThat(find(seeker, text).all("address")).as(text).containsExactly(zoe.address());
    }
    assertThat(find(seeker, "zo").all("address")).containsExactly("zo.bot@a.test", zoe.address());
    for (String text : List.of("", "oe", "zoe x", "u123@b.test", "\0", "@", "%")) {
      assertThat(find(seeker, text).all("address")).as(text).isEmpty();
    }
    assertThat(seeker.call("GET people?q=zo&limit=1").all("address")).hasSize(1);

    zoe.call("PUT profile", "{'name':' Zoë \\u202e\\n Quist '}").ok();
    assertThat(find(seeker, "mul").all("address")).isEmpty();
    assertThat(find(seeker, "qui").all("name")).containsExactly("Zoë Quist");
    assertThat(zoe.call("PUT profile", "{'name':'" + "x".repeat(101) + "'}").status())
        .isEqualTo(400);
    assertThat(zoe.call("GET profile").at("/name")).isEqualTo("Zoë Quist");

    a.admin().disable("u123");
    assertThat(find(seeker, "qui").all("address")).isEmpty();
    assertThat(find(seeker, "u12").all("address")).isEmpty();
    a.admin().enable("u123");
    assertThat(find(seeker, "qui").all("address")).containsExactly(zoe.address());
  }

  @Test
  void aMatchIsFoundBehindManyWhoHaveOnlyOneOfTheWords() throws Exception {
    List<Admin.Name> names =
        IntStream.range(1000, 2201)
            .mapToObj(
                i ->
                    new Admin.Name("n" + i, i == 2200 ? "Wei Smith" : i % 2 == 0 ? "Wei" : "Smith"))
            .toList();
    a.admin()
        .putAccounts(
            names.stream().map(one -> new Admin.NewAccount(one.name(), null, null)).toList());
    a.admin().rename(names);

    assertThat(find(person("finder@a.test", ""), "smi wei").all("address"))
        .containsExactly("n2200@a.test");
  }

  @Test
  void namesReachThoseWhoShareAConversationAndNobodyElse() throws Exception {
    Program ann = person("ann@a.test", "Ann Abara");
    Program bob = person("bob@b.test", "Robert Baptiste");
    Program cat = person("cat@c.test", "Cat Castillo");
    Program stranger = person("sam@c.test", "Robert Stranger");
    String pad = share(ann, bob, cat);

    for (Program reader : List.of(ann, bob, cat)) {
      for (URI node : federation.domain(Names.domainOf(reader.address())).urls()) {
        awaitNames(reader.through(node), pad, "Ann Abara", "Robert Baptiste", "Cat Castillo");
      }
    }
    assertThat(find(ann, "robert").all("address")).containsExactly(bob.address());
    assertThat(find(cat, "robert").all("address"))
        .containsExactly(bob.address(), stranger.address());
    assertThat(find(stranger, "bob").all("address")).isEmpty();
    assertThat(stranger.call("GET " + pad + "/names").status()).isEqualTo(404);
    assertThat(cat.call("GET " + pad + "/changes?after=0").ok().text()).doesNotContain("Baptiste");

    bob.call("PUT profile", "{'name':'Bob Baptiste'}").ok();
    awaitNames(cat, pad, "Ann Abara", "Bob Baptiste", "Cat Castillo");
    ann.call("DELETE " + pad + "/participants/" + bob.address()).ok();
    awaitNames(cat, pad, "Ann Abara", "Cat Castillo");
  }

  @Test
  void writersHaveNamesAmongMoreReadersThanAreNamed() throws Exception {
    Program owner = person("owner@a.test", "").exempt(a, true);
    Program far = person("zfar@c.test", "Far");
    List<String> readers = new ArrayList<>(List.of(far.address()));
    List<Admin.Name> crowd =
        IntStream.range(0, 2000).mapToObj(i -> new Admin.Name("crowd" + i, "Reader")).toList();
    for (String domain : List.of("a.test", "b.test")) {
      var admin = federation.domain(domain).admin();
      admin.putAccounts(
          crowd.stream().map(one -> new Admin.NewAccount(one.name(), null, null)).toList());
      admin.rename(crowd);
      crowd.forEach(one -> readers.add(one.name() + "@" + domain));
    }
    String body =
        "{'participants':%s}"
            .formatted(
                readers.stream().map("{'address':'%s','role':'reader'}"::formatted).toList());
    String pad = "conversations/" + owner.call("POST conversations", body).ok().at("/conversation");
    far.await(pad, 1);
    List<String> writers = new ArrayList<>();
    for (String domain : List.of("a.test", "b.test")) {
      // The leader tells the names, and has no reason to read what was typed at another node.
      LocalDomain home = federation.domain(domain);
      URI leader = home.leader().orElseThrow().url();
      URI other = home.urls().stream().filter(url -> !url.equals(leader)).findFirst().orElseThrow();
      for (int i = 0; i < 12; i++) {
        Program writer = person("writer" + i + "@" + domain, "Writer").through(other);
        owner.call("PUT " + pad + "/participants/" + writer.address(), "{'role':'editor'}").ok();
        writer.await(pad, 1);
        writer.call("POST " + pad + "/messages", "{'text':'Hello'}").ok();
        writers.add(writer.address());
      }
    }

    far.await(pad, 1 + 2 * writers.size());
    for (Program reader : List.of(owner, far)) {
      JsonNode names;
      do {
        names = reader.call("GET " + pad + "/names").ok().json().get("names");
      } while (names.propertyNames().stream().noneMatch(one -> one.endsWith("@b.test")));
      assertThat(names.propertyNames()).containsAll(writers);
    }
  }

  @Test
  void aGroupIsFoundInItsOwnDomainAndShowsItsPresentMembers() throws Exception {
    Path secret = a.nodes().getFirst().config().paths().adminSecret();
    Program inviter = person("inviter@a.test", "");
    Program directory = inviter.bearing(Files.readString(secret).strip());
    List<String> members = new ArrayList<>();
    for (String user : List.of("'in','displayName':'Ina'", "'out','active':false")) {
      Answer made = Campus.raw(directory, "POST ../scim/v2/Users", "{'userName':" + user + "}");
      members.add("{'value':'" + made.ok().at("/id") + "'}");
    }
    String body = "{'displayName':'Dept. of Physics','members':" + members + "}";
    String id = Campus.raw(directory, "POST ../scim/v2/Groups", body).ok().at("/id");

    assertThat(find(inviter, "phys").at("/groups/0/id")).isEqualTo(id);
    assertThat(inviter.call("GET groups/" + id).ok().all("address")).containsExactly("in@a.test");
    assertThat(person("far@b.test", "").call("GET groups/" + id).status()).isEqualTo(404);

    Campus.raw(directory, "DELETE ../scim/v2/Groups/" + id, "").ok();
    assertThat(find(inviter, "phys").all("id")).isEmpty();
  }

  private static Program person(String address, String name) throws IOException {
    LocalDomain home = federation.domain(Names.domainOf(address));
    String account = address.substring(0, address.indexOf('@'));
    Program person = Program.signUp(home, account);
    home.admin().rename(List.of(new Admin.Name(account, name)));
    return person;
  }

  private static String share(Program owner, Program... others) throws Exception {
    String pad = "conversations/" + owner.call("POST conversations", "{}").ok().at("/conversation");
    for (Program other : others) {
      owner.call("PUT " + pad + "/participants/" + other.address(), "{'role':'editor'}").ok();
      other.await(pad, 1);
    }
    return pad;
  }

  private static void awaitNames(Program reader, String pad, String... expected) throws Exception {
    while (!reader
        .call("GET " + pad + "/names")
        .ok()
        .json()
        .get("names")
        .valueStream()
        .map(JsonNode::asString)
        .toList()
        .equals(List.of(expected))) {
      Thread.sleep(50);
    }
  }

  private static Answer find(Program seeker, String text) throws Exception {
    while (true) {
      Answer answer = seeker.call("GET people?q=" + URLEncoder.encode(text, UTF_8)).ok();
      if (answer.at("/partial").equals("false")) {
        return answer;
      }
    }
  }
}
