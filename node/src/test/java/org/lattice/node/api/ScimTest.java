package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;

/** Requests have the forms that Entra ID and Okta document, in a domain of three shards. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScimTest {
  private static final String ENTERPRISE =
      "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";
  private static final String SETTINGS = "[scim]\nsecret='other.secret'\n";
  private static final int ADOPTING = 2;
  private static final AtomicInteger USERS = new AtomicInteger();

  private static Campus campus;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    campus =
        new Campus(
            dir,
            node -> "create_accounts=true\n" + SETTINGS + "adopt_accounts=" + (node == ADOPTING));
    ApiFixture.splitTwice(campus.domain);
  }

  @AfterAll
  static void stop() {
    campus.close();
  }

  @Test
  void aUserOfEntraIsCreatedFoundAndChanged() throws Exception {
    Answer made =
        scim(
            "POST Users?aadOptscim062020",
            """
            {'schemas':['urn:ietf:params:scim:schemas:core:2.0:User'],'externalId':'oid-1',
             'userName':'Ann_Lee@a.test','active':true,'meta':{'resourceType':'User'},'roles':[],
             'emails':[{'primary':true,'type':'work','value':'ann@mail.test'}],
             'name':{'familyName':'Lee','givenName':'Ann'}}""");
    String id = made.ok().at("/id");
    assertThat(made.status()).isEqualTo(201);
    assertThat(made.response().headers().firstValue("Content-Type"))
        .contains("application/scim+json");
    assertThat(made.at("/userName")).isEqualTo("Ann_Lee@a.test");
    for (String filter :
        List.of(
            "userName eq 'ann_lee@A.test'",
            "externalId eq 'oid-1' and active eq true",
            "emails[type eq 'work'].value eq 'ann@mail.test'")) {
      assertThat(found("Users", filter)).as(filter).containsExactly(id);
    }
    assertThat(found("Users", "emails[type eq 'home'].value eq 'ann@mail.test'")).isEmpty();

    String changes =
        """
        {'op':'Replace','path':'emails[type eq \\'work\\'].value','value':'new@mail.test'},
        {'op':'Add','path':'phoneNumbers[type eq \\'mobile\\'].value','value':'555'},
        {'op':'Replace','path':'addresses[type eq \\'work\\'].country','value':'ML'},
        {'op':'Add','path':'addresses[type eq \\'work\\'].locality','value':'Gao'},
        {'op':'Remove','path':'ims[type eq \\'work\\'].value'},
        {'op':'Replace','path':'userName','value':'ann.roy@a.test'},
        {'op':'replace','value':{'name.familyName':'Roy','%s:employeeNumber':'7'}}"""
            .formatted(ENTERPRISE);
    patch("Users/" + id, changes).ok();
    Answer changed = patch("Users/" + id, changes).ok();

    assertThat(changed.all("value")).containsExactly("new@mail.test", "555");
    assertThat(changed.at("/addresses/0/country") + changed.at("/addresses/0/locality"))
        .isEqualTo("MLGao");
    assertThat(changed.at("/" + ENTERPRISE + "/employeeNumber")).isEqualTo("7");
    assertThat(found("Users", "userName eq 'ann_lee@a.test'")).isEmpty();
    assertThat(found("Users", "userName eq 'ann.roy@a.test'")).containsExactly(id);
    assertThat(account("ann_lee").displayName()).isEqualTo("Ann Roy");
    assertThat(campus.signOn("oid-1", "").ok().at("/address")).isEqualTo("ann_lee@a.test");
  }

  @Test
  void whatEntraCreatedAsNullCanBeSetLater() throws Exception {
    String body = "{'userName':'joy@a.test','name':null,'addresses':null,'phoneNumbers':null}";
    String user = "Users/" + scim("POST Users", body).ok().at("/id");

    Answer changed =
        patch(
            user,
            """
            {'op':'Add','path':'phoneNumbers[type eq \\'work\\'].value','value':'555'},
            {'op':'Replace','path':'addresses[type eq \\'work\\'].country','value':'ML'},
            {'op':'Add','path':'name.givenName','value':'Joy'},
            {'op':'Replace','path':'active','value':'False'}""");

    assertThat(changed.ok().all("value")).containsExactly("555");
    assertThat(account("joy").displayName()).isEqualTo("Joy");
    assertThat(account("joy").disabled()).isTrue();
  }

  @Test
  void anExternalIdIsFoundWithoutQuotesButOnlyInItsOwnCase() throws Exception {
    String id = provision(campus, "00uab");
    scim("POST Users", "{'userName':'other@a.test','externalId':'00uAB'}").ok();

    assertThat(found("Users", "externalId eq '00uab'")).containsExactly(id);
    assertThat(found("Users", "externalId eq 00uab")).containsExactly(id);
  }

  @Test
  void oktasPlaceholderIsNoPasswordAndItsPutDeactivates() throws Exception {
    String body = "{'userName':'bo@a.test','password':'1mz050nq','groups':[],'active':%s}";
    Answer made = scim("POST Users", body.formatted(true)).ok();
    assertThat(made.text()).doesNotContain("1mz050nq");
    assertThat(account("bo").hasPassword()).isFalse();
    assertThat(scim("POST Users", body.formatted(true)).at("/scimType")).isEqualTo("uniqueness");

    scim("PUT Users/" + made.at("/id"), body.formatted(false)).ok();

    assertThat(account("bo").disabled()).isTrue();
    assertThat(found("Users", "userName eq 'bo@a.test'")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'Replace','path':'active','value':'False'}",
        "{'op':'replace','path':'active','value':false}",
        "{'op':'replace','value':{'active':false}}",
        "{'OP':'add','Path':'urn:ietf:params:scim:schemas:core:2.0:User:Active','Value':false}"
      })
  void deactivatingEndsAccessAtOnce(String operation) throws Exception {
    String name = "leaver" + USERS.incrementAndGet();
    String user = "Users/" + provision(campus, name);
    Program leaver = campus.user(campus.signOn(name, ""));
    String pad =
        "conversations/" + leaver.call("POST conversations", "{}").ok().at("/conversation");

    assertThat(patch(user, operation).ok().at("/active")).isEqualTo("false");
    assertThat(leaver.call("POST " + pad + "/messages", "{'text':'late'}").status()).isEqualTo(401);
    assertThat(campus.signOn(name, "").status()).isEqualTo(403);

    patch(user, operation.replaceAll("[Ff]alse", "true")).ok();
    assertThat(leaver.call("GET " + pad).status()).isEqualTo(401);
    campus.user(campus.signOn(name, "")).call("GET " + pad).ok();
  }

  @Test
  void provisioningUndoesNothingThatTheOperatorEnded() throws Exception {
    String user = "Users/" + provision(campus, "cy");
    patch(user, "{'op':'replace','value':{'active':false}}").ok();
    campus.domain.admin().disable("cy");
    campus.domain.admin().link(List.of(new Admin.Link("cy", null)), false);

    Answer again = scim("PUT " + user, "{'userName':'cy','externalId':'cy','active':true}").ok();

    assertThat(again.at("/active")).isEqualTo("false");
    assertThat(account("cy").subject()).isNull();
  }

  @Test
  void aLeaversAccountGoesToNobodyElse() throws Exception {
    String user = "Users/" + provision(campus, "di");
    String newcomer = "{'userName':'di@a.test','externalId':'newcomer','active':true}";
    assertThat(scim("PUT " + user, newcomer).status()).isEqualTo(400);

    assertThat(scim("DELETE " + user, "").status()).isEqualTo(204);
    assertThat(scim("GET " + user, "").at("/status")).isEqualTo("404");
    assertThat(found("Users", "userName eq 'di@a.test'")).isEmpty();
    assertThat(campus.scim(ADOPTING, "POST Users", newcomer).status()).isEqualTo(409);
    assertThat(campus.signOn("newcomer", "di@a.test").status()).isEqualTo(403);
    assertThat(campus.signOn("di", "").status()).isEqualTo(403);

    var _ = Program.signUp(campus.domain, "di2");
    campus.domain.admin().link(List.of(new Admin.Link("di2", "newcomer")), false);
    scim("POST Users", newcomer).ok();
    scim("POST Users", "{'userName':'di.returns','externalId':'di','active':true}").ok();
    assertThat(campus.signOn("newcomer", "").at("/address")).isEqualTo("di2@a.test");
    assertThat(campus.signOn("di", "").at("/address")).isEqualTo("di@a.test");
  }

  @Test
  void anEarlierAccountIsTakenOverOnlyIfTheOperatorSaysSo() throws Exception {
    var _ = Program.signUp(campus.domain, "ed");
    String body = "{'userName':'ed@a.test','externalId':'ed'}";

    assertThat(scim("POST Users", body).status()).isEqualTo(409);
    campus.scim(ADOPTING, "POST Users", body).ok();
    assertThat(account("ed").subject()).isEqualTo("ed");
  }

  @Test
  void aGuestGetsNeitherAMembersAccountNorItsAddress() throws Exception {
    var _ = Program.signUp(campus.domain, "gil");
    for (String name : List.of("gil", "nobody")) {
      String guest = "{'userName':'%s@b.test','externalId':'guest'}".formatted(name);
      assertThat(campus.scim(ADOPTING, "POST Users", guest).status()).isEqualTo(400);
    }
    link("gil", "guest");
    scim("POST Users", "{'userName':'gil@b.test','externalId':'guest'}").ok();
  }

  @Test
  void aDeactivationFollowsALinkThatHasMoved() throws Exception {
    Program hal = Program.signUp(campus.domain, "hal");
    var _ = Program.signUp(campus.domain, "hal3");
    String user = "Users/" + provision(campus, "hal2");
    link("hal2", null);
    link("hal", "hal2");

    setActive(user, false);
    assertThat(hal.call("GET tokens").status()).isEqualTo(401);
    setActive(user, true);
    campus.signOn("hal2", "").ok();
    scim("DELETE " + user, "").ok();
    assertThat(campus.signOn("hal2", "").status()).isEqualTo(403);

    link("hal", null);
    assertThatThrownBy(() -> link("hal3", "hal2")).hasMessageContaining("deactivated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endingASuspensionLetsNoLeaverIn(boolean leftFirst) throws Exception {
    String name = "leaver" + USERS.incrementAndGet();
    String user = "Users/" + provision(campus, name);
    setActive(user, !leftFirst);
    campus.domain.admin().disable(name);
    if (!leftFirst) {
      setActive(user, false);
    }

    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> campus.domain.admin().enable(name))
          .hasMessageContaining("deactivated");
      assertThat(campus.signOn(name, "").status()).isEqualTo(403);
    }
    setActive(user, true);
    campus.signOn(name, "").ok();
  }

  @Test
  void aLeaverWhomTheDirectoryCannotReachIsTheOperatorsToEnable() throws Exception {
    String user = "Users/" + provision(campus, "rehired");
    campus.domain.admin().disable("rehired");
    scim("DELETE " + user, "").ok();
    assertThatThrownBy(() -> campus.domain.admin().enable("rehired"))
        .hasMessageContaining("deactivated");

    link("rehired", null);
    campus.domain.admin().enable("rehired");

    assertThat(account("rehired").disabled()).isFalse();
  }

  @Test
  void aLinkThatWasOffAtTheDeactivationCannotBePutBack() throws Exception {
    String user = provisionAndMoveTo("ida");
    link("ida", null);
    setActive(user, false);

    assertThatThrownBy(() -> link("ida", "ida2")).hasMessageContaining("deactivated");
    setActive(user, true);
    link("ida", "ida2");
    campus.signOn("ida2", "").ok();
  }

  @Test
  void aLeaversLinkTakesTheDeactivationToASuspendedAccount() throws Exception {
    var _ = Program.signUp(campus.domain, "jo");
    campus.domain.admin().disable("jo");
    String user = "Users/" + provision(campus, "jo2");
    setActive(user, false);
    link("jo2", null);
    link("jo", "jo2");

    assertThatThrownBy(() -> campus.domain.admin().enable("jo"))
        .hasMessageContaining("deactivated");
    setActive(user, true);
    campus.signOn("jo2", "").ok();
  }

  @Test
  void aUserIsAsActiveAsTheAccountThatTheirLinkHasMovedTo() throws Exception {
    String user = provisionAndMoveTo("kit");
    campus.domain.admin().disable("kit2");

    Answer read = scim("GET " + user, "").ok();

    assertThat(read.at("/active")).isEqualTo("true");
    assertThat(scim("PUT " + user, read.text()).ok().at("/active")).isEqualTo("true");
    campus.signOn("kit2", "").ok();
  }

  @Test
  void aMovedLinkIsFollowedThoughTheExternalIdWasLeftOut() throws Exception {
    String user = provisionAndMoveTo("lou");
    scim("PUT " + user, "{'userName':'lou2@a.test'}").ok();

    setActive(user, false);
    assertThat(campus.signOn("lou2", "").status()).isEqualTo(403);

    scim("PUT " + user, "{'userName':'lou2@a.test','externalId':'lou2','active':true}").ok();
    campus.signOn("lou2", "").ok();
  }

  @Test
  void onlyTheDirectorysOwnSubjectsCannotMoveBetweenItsUsers() throws Exception {
    var _ = provisionAndMoveTo("mo");
    for (String name : List.of("ned", "noa")) {
      scim("POST Users", "{'userName':'" + name + "'}").ok();
    }
    link("ned", "noa");
    link("noa", "ned");

    var corrected = List.of(new Admin.Link("ned", "ned"), new Admin.Link("noa", "noa"));
    campus.domain.admin().link(corrected, false);

    assertThat(account("ned").subject()).isEqualTo("ned");
    link("mo", null);
    assertThatThrownBy(() -> link("ned", "mo2")).hasMessageContaining("two users");
  }

  @Test
  void theProviderNamesWhomTheDirectoryDoesNot() throws Exception {
    String user = "Users/" + provision(campus, "nora");
    for (String name : List.of("Nora Ito", "Nora Roy")) {
      var visit = campus.new Visit();
      visit.finish(visit.claims("nora", "").claim("name", name)).ok();
      setActive(user, true);
      assertThat(account("nora").displayName()).isEqualTo(name);
    }
    patch(user, "{'op':'add','path':'displayName','value':'Dr Roy'}").ok();
    var visit = campus.new Visit();
    visit.finish(visit.claims("nora", "").claim("name", "Nora")).ok();
    assertThat(account("nora").displayName()).isEqualTo("Dr Roy");
    patch(user, "{'op':'remove','path':'displayName'}").ok();
    assertThat(account("nora").displayName()).isNull();
  }

  @Test
  void aManagerIsFoundInEveryFormAndTheNextReplacesThem() throws Exception {
    String id = provision(campus, "otto");
    String query = "id eq '" + id + "' and %s eq 'boss%d'";
    List<String> names = List.of("manager", ENTERPRISE + ":manager");
    int boss = 0;
    for (String path : names) {
      for (String form : List.of("[{'value':'@'}]", "[{'value':'@'}]", "{'value':'@'}", "'@'")) {
        String value = form.replace("@", "boss" + ++boss);
        patch("Users/" + id, "{'op':'Add','path':'%s','value':%s}".formatted(path, value)).ok();
        for (String name : names) {
          assertThat(found("Users", query.formatted(name, boss))).containsExactly(id);
          assertThat(found("Users", query.formatted(name + ".value", boss))).containsExactly(id);
          assertThat(found("Users", query.formatted(name, boss - 1))).isEmpty();
        }
      }
    }
    patch("Users/" + id, "{'op':'add','path':'name.givenName','value':'Otto'}").ok();
    assertThat(scim("GET Users?filter=id+eq+%22" + id + "%22+and+name+eq+%22x%22", "").status())
        .isEqualTo(400);
  }

  @Test
  void aPutMayNameTheCoreSchema() throws Exception {
    String core = "urn:ietf:params:scim:schemas:core:2.0:";
    String id = provision(campus, "pia");
    String group = "Groups/" + scim("POST Groups", "{'displayName':'Pias'}").ok().at("/id");
    for (String none : List.of("'members':null", "'" + core + "Group:members':[]")) {
      patch(group, "{'op':'add','path':'members','value':[{'value':'" + id + "'}]}").ok();
      scim("PUT " + group, "{'displayName':'Pias'," + none + "}").ok();
      assertThat(members(group)).isEmpty();
    }
    scim("PUT Users/" + id, "{'userName':'pia','" + core + "User':{'active':false}}").ok();
    assertThat(account("pia").disabled()).isTrue();
  }

  @Test
  void membersChangeInEveryDocumentedForm() throws Exception {
    String x = provision(campus, "x");
    String y = provision(campus, "y");
    String z = provision(campus, "z");
    String id = scim("POST Groups", "{'displayName':'Physics','members':[]}").ok().at("/id");
    String group = "Groups/" + id;
    String listed = "{'op':'%s','path':'members','value':[{'$ref':null,'value':'%s'}]}";

    assertThat(patch(group, listed.formatted("Add", x) + "," + listed.formatted("Add", y)).status())
        .isEqualTo(204);
    patch(group, listed.formatted("Remove", x)).ok();
    assertThat(members(group)).containsExactly(y);
    assertThat(found("Groups", "id eq '%s' and members eq '%s'".formatted(id, y))).hasSize(1);
    assertThat(found("Groups", "id eq '%s' and members[value eq '%s']".formatted(id, x))).isEmpty();

    String filtered = "{'op':'remove','path':'members[value eq \\'" + y + "\\']'},";
    patch(group, filtered + listed.formatted("add", z)).ok();
    patch(group, "{'op':'replace','value':{'id':'" + id + "','displayName':'Optics'}}").ok();
    assertThat(members(group)).containsExactly(z);
    assertThat(found("Groups", "displayName eq 'Optics'")).containsExactly(id);
    assertThat(scim("POST Groups", "{'displayName':'optics'}").status()).isEqualTo(409);
    assertThat(scim("GET " + group + "?excludedAttributes=members", "").json().has("members"))
        .isFalse();

    patch(group, listed.formatted("replace", x)).ok();
    assertThat(patch(group, listed.formatted("replace", "nobody")).status()).isEqualTo(400);
    assertThat(members(group)).containsExactly(x);

    scim(
            "PUT " + group,
            "{'displayName':'Optics','members':[{'value':'%s'},{'value':'%s'}]}".formatted(y, z))
        .ok();
    scim("DELETE Users/" + z, "").ok();
    assertThat(members(group)).containsExactly(y);
    scim("DELETE " + group, "").ok();
    assertThat(scim("GET " + group, "").status()).isEqualTo(404);
  }

  @Test
  void pagesCoverEveryUserOnceAndAGroupMayHoldThemAll() throws Exception {
    List<String> made = new ArrayList<>();
    for (int i = 0; i < 140; i++) {
      made.add(provision(campus, "many" + i));
    }
    List<String> listed = new ArrayList<>();
    int total = Integer.parseInt(scim("GET Users?count=0", "").at("/totalResults"));
    for (int start = 1; start <= total; start += 100) {
      listed.addAll(scim("GET Users?count=100&startIndex=" + start, "").ok().all("id"));
    }
    assertThat(listed).hasSize(total).doesNotHaveDuplicates().containsAll(made);

    String all = made.stream().map(id -> "{'value':'" + id + "'}").collect(joining(","));
    assertThat(scim("POST Groups", "{'displayName':'All','members':[" + all + "]}").all("value"))
        .containsExactlyInAnyOrderElementsOf(made);
  }

  @Test
  void badInputGetsAnErrorAndChangesNothing() throws Exception {
    String user = "Users/" + provision(campus, "flo");
    String before = scim("GET " + user, "").text();
    for (String bad :
        List.of(
            "{'op':'move','path':'title','value':'x'}",
            "{'op':null}",
            "7",
            "{'op':'replace','path':'active','value':'perhaps'}",
            "{'op':'replace','path':'active','value':{}}",
            "{'op':'replace','path':'emails[','value':'x'}",
            "{'op':'add','path':'userName[type eq \\'x\\'].value','value':'x'}",
            "{'op':'replace','path':'userName','value':7}",
            "{'op':'replace','path':'title','value':'\\ud800'}",
            "{'op':'replace','path':'title','value':'" + "x".repeat(20_000) + "'}",
            "{'op':'remove','path':'userName'}",
            "{'op':'remove'}")) {
      Answer answer = patch(user, "{'op':'add','path':'nickName','value':'F'}," + bad);
      assertThat(answer.status()).as(bad).isEqualTo(400);
      assertThat(answer.at("/detail")).isNotEmpty();
    }
    for (String bad : List.of("", "[]", "{", "{}", "{'userName':'李'}")) {
      assertThat(scim("POST Users", bad).at("/status")).as(bad).isEqualTo("400");
    }
    assertThat(scim("GET Users?filter=title+pr", "").at("/scimType")).isEqualTo("invalidFilter");
    assertThat(scim("GET " + user, "").text()).isEqualTo(before);
  }

  @Test
  void aDeactivatedUserWhoWasUnlinkedGetsNoNewAccountBySigningOn() throws Exception {
    String user = "Users/" + provision(campus, "leaver.lee");
    link("leaver.lee", null);
    setActive(user, false);

    assertThat(campus.signOn("leaver.lee", "other.name@a.test").status()).isEqualTo(403);
    assertThat(campus.signOn("stayer.lee", "other.name@a.test").status()).isEqualTo(200);
  }

  @Test
  void itsSecretOpensNothingElseAndTheAdminsOpensIt() throws Exception {
    Path file = campus.domain.nodes().getFirst().config().paths().adminSecret();
    Program admin = campus.stranger(0).bearing(Files.readString(file).strip());
    Program directory = admin.bearing(Campus.SECRET);

    assertThat(Campus.raw(admin, "GET ../scim/v2/Schemas", "").ok().all("id")).contains(ENTERPRISE);
    assertThat(scim("GET ResourceTypes/User", "").at("/endpoint")).isEqualTo("/Users");
    assertThat(scim("GET ServiceProviderConfig", "").at("/patch/supported")).isEqualTo("true");
    assertThat(Campus.raw(directory, "GET ../admin/accounts", "").status()).isEqualTo(401);
    assertThat(Campus.raw(campus.stranger(0), "GET ../scim/v2/Users", "").at("/status"))
        .isEqualTo("401");
  }

  @Test
  void aRestoreBringsBackNobodyWhoWasDeactivatedOrDeleted(@TempDir Path dir) throws Exception {
    try (Campus own = new Campus(dir, _ -> SETTINGS)) {
      String paused = provision(own, "paused");
      String gone = provision(own, "gone");
      byte[] backup = own.backup();
      own.scim(0, "PUT Users/" + paused, "{'userName':'paused','active':false}").ok();
      own.scim(0, "DELETE Users/" + gone, "").ok();

      own.restore(backup);

      assertThat(own.signOn("paused", "").status()).isEqualTo(403);
      assertThat(own.signOn("gone", "").status()).isEqualTo(403);
      assertThat(own.scim(0, "GET Users", "").ok().all("id")).containsExactly(paused);
    }
  }

  @Test
  void aPatchThatWouldTakeTooMuchIsRefusedBeforeItIsApplied() throws Exception {
    String numbers = "{'type':'work'},".repeat(699) + "{'type':'work'}";
    String body = "{'userName':'numbers@a.test','phoneNumbers':[%s]}".formatted(numbers);
    String user = "Users/" + scim("POST Users", body).ok().at("/id");
    String each = "{'op':'replace','path':'phoneNumbers[type eq \\'work\\'].value','value':'%s'}";
    String removal = "{'op':'remove','path':'%s[%svalue eq \\'x\\']'}";
    String group = "Groups/" + scim("POST Groups", "{'displayName':'Many ors'}").ok().at("/id");
    String or = "value eq \\'y\\' or ";

    assertThat(patch(user, each.formatted("5".repeat(10_000))).at("/detail")).contains("too much");
    assertThat(patch(user, removal.formatted("emails", or.repeat(100))).at("/detail"))
        .contains("1 KiB");
    assertThat(patch(group, removal.formatted("members", or.repeat(20_000))).at("/detail"))
        .contains("64 KiB");

    assertThat(patch(group, removal.formatted("members", or.repeat(1000))).status()).isEqualTo(204);
    assertThat(patch(user, each.replace(".value", ".type").formatted("home")).ok().all("type"))
        .hasSize(700)
        .containsOnly("home");
  }

  @Test
  void aUserTooDeepToBeListedIsRefused() throws Exception {
    String deep = "{'userName':'deep@a.test','a':" + "[".repeat(498) + "]".repeat(498) + "}";

    assertThat(scim("POST Users", deep).at("/detail")).contains("nests at most");
    assertThat(scim("GET Users", "").status()).isEqualTo(200);
  }

  private static void setActive(String user, boolean active) throws Exception {
    patch(user, "{'op':'replace','path':'active','value':" + active + "}").ok();
  }

  private static void link(String name, @Nullable String subject) throws IOException {
    campus.domain.admin().link(List.of(new Admin.Link(name, subject)), false);
  }

  /** The user's subject and first account are that name with a 2. Returns their path. */
  private static String provisionAndMoveTo(String name) throws Exception {
    var _ = Program.signUp(campus.domain, name);
    String user = "Users/" + provision(campus, name + 2);
    link(name + 2, null);
    link(name, name + 2);
    return user;
  }

  /** Their subject is their name. */
  private static String provision(Campus at, String name) throws Exception {
    String body = "{'userName':'%s@a.test','externalId':'%s'}".formatted(name, name);
    return at.scim(0, "POST Users", body).ok().at("/id");
  }

  private static Answer scim(String request, String json) throws Exception {
    return campus.scim(1, request, json);
  }

  private static Answer patch(String path, String operations) throws Exception {
    return scim(
        "PATCH " + path,
        "{'schemas':['urn:ietf:params:scim:api:messages:2.0:PatchOp'],'Operations':[%s]}"
            .formatted(operations));
  }

  private static List<String> found(String kind, String filter) throws Exception {
    String query = URLEncoder.encode(filter.replace('\'', '"'), UTF_8);
    return scim("GET " + kind + "?excludedAttributes=members&filter=" + query, "").ok().all("id");
  }

  private static List<String> members(String group) throws Exception {
    return scim("GET " + group, "").ok().all("value");
  }

  private static Admin.Account account(String name) throws IOException {
    return campus.domain.admin().account(name).orElseThrow();
  }
}
