package org.lattice.node.scim;

import com.google.common.base.Ascii;
import com.unboundid.scim2.common.Path;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Entra ID names a manager with the schema or without, and sends an id, an object or a list. */
final class Manager {
  private static final String SCHEMA = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";
  private static final String NAME = "manager";

  private Manager() {}

  static boolean isAt(Path path) {
    return Ascii.equalsIgnoreCase(path.toString(), NAME)
        || Ascii.equalsIgnoreCase(path.toString(), SCHEMA + ":" + NAME);
  }

  static void removeFrom(ObjectNode user) {
    user.remove(NAME);
    if (user.get(SCHEMA) instanceof ObjectNode extension) {
      extension.remove(NAME);
    }
  }

  /** A copy for filters, which find the manager's {@code value} under either name. */
  static ObjectNode underBothNames(ObjectNode user) {
    JsonNode given = user.has(NAME) ? user.get(NAME) : user.path(SCHEMA).path(NAME);
    if (given.isMissingNode()) {
      return user;
    }
    JsonNode manager = given.isString() ? ScimJson.object().set("value", given) : given;
    ObjectNode extension = ScimJson.object();
    user.path(SCHEMA).forEachEntry(extension::set);
    return ScimJson.object()
        .setAll(user)
        .set(NAME, manager)
        .set(SCHEMA, extension.set(NAME, manager));
  }
}
