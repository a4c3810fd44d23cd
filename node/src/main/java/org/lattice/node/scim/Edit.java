package org.lattice.node.scim;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.unboundid.scim2.common.exceptions.ScimException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Resources.Term;
import org.lattice.domain.ledger.ResourceIndex;
import org.lattice.domain.text.PersonNames;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a POST, PUT or PATCH makes of a resource. Attributes that mean nothing here are kept. */
record Edit(ObjectNode json, @Nullable Boolean active, MemberChanges members) {
  private static final int MOST_BYTES = 16 << 10;

  /** A listing puts a resource deeper, and JSON is written only to a depth of 500. */
  private static final int MOST_DEPTH = 100;

  /** Okta sends a password that nobody chose. The server decides the others. */
  private static final List<String> UNSTORED =
      List.of("password", "id", "meta", "schemas", "groups", "active", "members");

  static Edit whole(Kind kind, ObjectNode body) {
    ObjectNode json = ScimJson.object();
    body.forEachEntry((name, value) -> json.set(Kind.plain(name), value));
    if (json.remove(kind.schema()) instanceof ObjectNode core) {
      json.setAll(core);
    }
    MemberChanges members = new MemberChanges();
    if (kind == Kind.GROUP && json.has("members")) {
      members.replace(json.get("members"));
    }
    return of(kind, json, members);
  }

  static Edit patched(Kind kind, ObjectNode json, ObjectNode body) throws ScimException {
    MemberChanges members = new MemberChanges();
    for (Operation operation : Operation.ofPatch(body)) {
      if (kind == Kind.GROUP && operation.isOf("members")) {
        members.take(operation);
      } else {
        operation.applyTo(json);
      }
    }
    return of(kind, json, members);
  }

  private static Edit of(Kind kind, ObjectNode json, MemberChanges members) {
    Boolean active = json.hasNonNull("active") ? truth(json.get("active")) : null;
    UNSTORED.forEach(json::remove);
    removeNulls(json);
    checkArgument(!text(json, kind.unique).isBlank(), "%s is required.", kind.unique);
    checkArgument(depth(json) <= MOST_DEPTH, "A resource nests at most %s deep.", MOST_DEPTH);
    checkArgument(
        Utf8.encodedLength(json.toString()) <= MOST_BYTES, "A resource is at most 16 KiB.");
    return new Edit(json, active, members);
  }

  private static int depth(JsonNode json) {
    return json.isContainer() ? 1 + json.valueStream().mapToInt(Edit::depth).max().orElse(0) : 0;
  }

  /** Null means absent, and a later PATCH could add nothing to it. */
  private static void removeNulls(JsonNode json) {
    if (json instanceof ObjectNode object) {
      object.removeNulls();
    }
    json.forEach(Edit::removeNulls);
  }

  /** Entra ID sends "False". */
  private static boolean truth(JsonNode value) {
    String text = Ascii.toLowerCase(value.asString(""));
    checkArgument(text.equals("true") || text.equals("false"), "active must be true or false.");
    return text.equals("true");
  }

  /** Empty if there is none. */
  static String text(JsonNode owner, String attribute) {
    JsonNode value = owner.path(attribute);
    checkArgument(
        value.isString() || !owner.hasNonNull(attribute), "%s must be a string.", attribute);
    return value.isString() ? value.asString() : "";
  }

  String externalId() {
    return text(json, "externalId");
  }

  static String displayName(ObjectNode json) {
    JsonNode name = json.path("name");
    return Stream.of(
            text(json, "displayName"),
            text(name, "formatted"),
            text(name, "givenName") + " " + text(name, "familyName"))
        .map(PersonNames::shown)
        .filter(shown -> !shown.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Besides the unique one. */
  List<Term> terms() {
    Stream<Term> emails =
        json.path("emails").valueStream().map(email -> new Term("emails", text(email, "value")));
    return Stream.concat(
            Stream.concat(Stream.of(new Term(ResourceIndex.EXTERNAL_ID, externalId())), emails)
                .filter(term -> !term.value().isEmpty()),
            Stream.of(Term.UNNAMED).filter(_ -> displayName(json).isEmpty()))
        .toList();
  }
}
