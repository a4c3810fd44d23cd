package org.lattice.node.scim;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.filters.FilterType;
import com.unboundid.scim2.common.utils.FilterEvaluator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lattice.domain.account.Resources.Term;
import tools.jackson.databind.exc.JsonNodeException;
import tools.jackson.databind.node.ObjectNode;

/** A filter, and a term that all its matches have, so that it never reads every resource. */
record Query(Filter filter, Term term) {
  /** Entra ID writes {@code emails[type eq "work"].value eq "x"}, which RFC 7644 lacks. */
  private static final Pattern AFTER_BRACKETS =
      Pattern.compile("(?i)(?<=\")]\\.(value eq \"(?:[^\"\\\\]++|\\\\.)*+\")");

  private static final Pattern BARE_REFERENCE =
      Pattern.compile("(?i)((?:^|\" and )(?:members|(?:urn:\\S+:)?manager))( eq \")");

  private static final Pattern UNQUOTED = Pattern.compile("(?i)^(\\w+ eq )([^\\s\"]+)$");

  static Query parse(Kind kind, String text) throws ScimException {
    String quoted = UNQUOTED.matcher(Kind.plain(text)).replaceAll("$1\"$2\"");
    String standard = AFTER_BRACKETS.matcher(quoted).replaceAll(" and $1]");
    Filter filter = Filter.fromString(BARE_REFERENCE.matcher(standard).replaceAll("$1.value$2"));
    return terms(kind, filter)
        .findFirst()
        .map(term -> new Query(filter, term))
        .orElseThrow(
            () ->
                BadRequestException.invalidFilter(
                    "A filter must require, with eq, one id, externalId, email or %s."
                        .formatted(kind.unique)));
  }

  /** Whether the filter is that this attribute equals some string. */
  static boolean compares(Filter filter, String attribute) {
    return filter.getFilterType() == FilterType.EQUAL
        && requireNonNull(filter.getComparisonValue()).isString()
        && Ascii.equalsIgnoreCase(requireNonNull(filter.getAttributePath()).toString(), attribute);
  }

  /** The library ignores case, in which two people's external ids may differ. */
  boolean matches(ObjectNode resource) throws ScimException {
    return evaluate(resource)
        && required(filter)
            .filter(part -> compares(part, "externalId"))
            .allMatch(part -> resource.path("externalId").equals(part.getComparisonValue()));
  }

  private boolean evaluate(ObjectNode resource) throws ScimException {
    try {
      return FilterEvaluator.evaluate(filter, Manager.underBothNames(resource));
    } catch (JsonNodeException _) {
      throw BadRequestException.invalidFilter(
          "Compare one part of a complex attribute, such as emails.value.");
    }
  }

  boolean needsMembers() {
    return Ascii.toLowerCase(filter.toString()).contains("members");
  }

  private static Stream<Term> terms(Kind kind, Filter whole) {
    return required(whole)
        .flatMap(
            filter ->
                filter.isComplexValueFilter()
                        && Ascii.equalsIgnoreCase(
                            requireNonNull(filter.getAttributePath()).toString(), "emails")
                    ? required(requireNonNull(filter.getValueFilter()))
                        .filter(inner -> compares(inner, "value"))
                        .map(inner -> term("emails", inner))
                    : Stream.of("id", "externalId", "emails.value", kind.unique)
                        .filter(attribute -> compares(filter, attribute))
                        .map(attribute -> term(attribute.replace(".value", ""), filter)));
  }

  private static Term term(String attribute, Filter equality) {
    return new Term(attribute, requireNonNull(equality.getComparisonValue()).asString());
  }

  private static Stream<Filter> required(Filter filter) {
    return filter.getFilterType() == FilterType.AND
        ? requireNonNull(filter.getCombinedFilters()).stream().flatMap(Query::required)
        : Stream.of(filter);
  }
}
