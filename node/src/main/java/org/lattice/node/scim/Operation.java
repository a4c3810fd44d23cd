package org.lattice.node.scim;

import static org.lattice.node.scim.PatchBudget.MOST_OPERATIONS;

import com.google.common.base.Ascii;
import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.messages.PatchOpType;
import com.unboundid.scim2.common.messages.PatchOperation;
import com.unboundid.scim2.common.utils.JsonUtils;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One change to one attribute. Besides RFC 7644's forms, it takes those that Entra ID documents: an
 * op in any case, paths as the keys of a value, and a removal that lists values.
 */
record Operation(PatchOpType type, Path path, JsonNode value, int pathChars, PatchBudget budget) {
  static List<Operation> ofPatch(ObjectNode body) throws ScimException {
    JsonNode given = body.path("Operations");
    if (!given.isArray() || given.size() > MOST_OPERATIONS) {
      throw BadRequestException.invalidSyntax(
          "Operations must be a list of at most " + MOST_OPERATIONS + ".");
    }
    List<Operation> operations = new ArrayList<>();
    PatchBudget budget = new PatchBudget();
    for (JsonNode one : given) {
      PatchOpType type =
          switch (Ascii.toLowerCase(one.path("op").stringValue(""))) {
            case "add" -> PatchOpType.ADD;
            case "replace" -> PatchOpType.REPLACE;
            case "remove" -> PatchOpType.REMOVE;
            default -> throw BadRequestException.invalidSyntax("An op is add, replace or remove.");
          };
      JsonNode value = one.path("value");
      if (type != PatchOpType.REMOVE && value.isMissingNode()) {
        throw BadRequestException.invalidValue("An operation lacks its value.");
      }
      if (one.hasNonNull("path")) {
        add(type, Edit.text(one, "path"), value, budget, operations);
      } else if (type != PatchOpType.REMOVE && value.isObject()) {
        addEach(type, "", value, budget, operations);
      } else {
        throw BadRequestException.noTarget("An operation lacks its path.");
      }
    }
    return operations;
  }

  private static void add(
      PatchOpType type, String path, JsonNode value, PatchBudget budget, List<Operation> all)
      throws ScimException {
    budget.read(path);
    if (value.isObject() && path.matches("(?i)urn:.*:(User|Group)")) {
      addEach(type, path + ":", value, budget, all);
      return;
    }
    Path parsed = Path.fromString(Kind.plain(path));
    if (parsed.isRoot()) {
      throw BadRequestException.invalidPath("A path must name an attribute.");
    }
    all.add(new Operation(type, parsed, value, path.length(), budget));
  }

  private static void addEach(
      PatchOpType type, String schema, JsonNode values, PatchBudget budget, List<Operation> all)
      throws ScimException {
    for (var field : values.properties()) {
      add(type, schema + field.getKey(), field.getValue(), budget, all);
    }
  }

  boolean isOf(String attribute) {
    return path.getSchemaUrn() == null
        && Ascii.equalsIgnoreCase(path.getElement(0).getAttribute(), attribute);
  }

  void applyTo(ObjectNode resource) throws ScimException {
    boolean filtered = path.getElement(0).getValueFilter() != null;
    budget.apply(
        pathChars, value, filtered || path.size() > 1 || type == PatchOpType.REMOVE, resource);
    if (Manager.isAt(path) && (type != PatchOpType.REMOVE || !value.isArray())) {
      Manager.removeFrom(resource); // There is only one, so adding replaces.
    }
    boolean empty = JsonUtils.isNullNodeOrEmptyArray(value);
    if (type == PatchOpType.REMOVE && value.isArray() && !filtered) {
      for (JsonNode item : value) {
        remove(path.replace(0, Filter.eq("value", Edit.text(item, "value"))), resource);
      }
    } else if (type == PatchOpType.REMOVE || (type == PatchOpType.REPLACE && empty)) {
      remove(path, resource);
    } else if (!empty) {
      // A directory sets emails[type eq "work"].value by either op, and may repeat the call.
      boolean adds =
          filtered
              ? JsonUtils.findMatchingPaths(path.subPath(1), resource).stream()
                  .allMatch(JsonNode::isEmpty)
              : type == PatchOpType.ADD;
      (adds ? PatchOperation.add(path, value) : PatchOperation.replace(path, value))
          .apply(resource);
    }
  }

  private static void remove(Path path, ObjectNode resource) throws ScimException {
    if (JsonUtils.pathExists(path, resource)) {
      JsonUtils.removeValues(path, resource);
    }
  }
}
