package org.lattice.node.api;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Authorship;
import org.lattice.document.Document;
import org.lattice.document.MessageInfo;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.Standing;
import org.lattice.domain.program.DeniedException;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Json;
import org.lattice.node.http.Response;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON that several calls share. Names are in camelCase, as in the web client. */
final class Bodies {
  static final JsonMapper JSON =
      Json.MAPPER
          .rebuild()
          .propertyNamingStrategy(PropertyNamingStrategies.LOWER_CAMEL_CASE)
          .build();

  record Participant(String address, String role) {}

  /** A participant, with a status if something speaks against the address. */
  record Listed(String address, String role, @Nullable String status) {}

  record Text(String text, @Nullable Map<String, String> attributes) {}

  /** Spans are left out of a message that has no formatting, and made as they are written. */
  record Message(
      long id,
      @Nullable Long parent,
      String author,
      long timeMs,
      List<String> editors,
      long changedMs,
      boolean deleted,
      String text,
      @Nullable Stream<Text> spans) {}

  private Bodies() {}

  static Response json(Object body) {
    return Response.bytes("application/json", JSON.writeValueAsBytes(body));
  }

  static List<Participant> participants(Map<String, Role> roles) {
    return roles.entrySet().stream()
        .map(entry -> new Participant(entry.getKey(), name(entry.getValue())))
        .toList();
  }

  static List<Listed> listed(Map<String, Role> roles, Map<String, Standing> absent) {
    return roles.entrySet().stream()
        .map(one -> listed(one.getKey(), one.getValue(), absent.get(one.getKey())))
        .toList();
  }

  static Listed listed(String address, Role role, @Nullable Enum<?> status) {
    return new Listed(address, name(role), status == null ? null : name(status));
  }

  static String name(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static Role role(String name) {
    for (Role role : Role.values()) {
      if (name(role).equals(name)) {
        return role;
      }
    }
    throw HttpException.badRequest("A role is owner, editor, contributor or reader.");
  }

  static Message message(Document document, MessageInfo info) {
    Iterable<Span> spans = document.eachSpan(info.id());
    Authorship authorship = document.authorship(info.id());
    boolean plain = Iterables.all(spans, span -> span.attributes().isEmpty());
    return new Message(
        info.id(),
        info.parent() == 0 ? null : info.parent(),
        info.author(),
        info.timeMillis(),
        authorship.editors().asList(),
        authorship.changedMillis(),
        info.deleted(),
        document.text(info.id()),
        plain ? null : Streams.stream(spans).map(Bodies::text));
  }

  static String hex(ByteString hash) {
    return HexFormat.of().formatHex(hash.toByteArray());
  }

  /** The status that goes with the code of a denial or a refusal. */
  static int status(String code) {
    return switch (code) {
      case Refusal.FORBIDDEN, Refusal.NOT_PARTICIPANT, DeniedException.HISTORY_HIDDEN -> 403;
      case DeniedException.NOT_FOUND, Refusal.NO_MESSAGE -> 404;
      case Refusal.EXISTS, Refusal.LAST_OWNER, Refusal.DUPLICATE_MESSAGE, DeniedException.CHANGED ->
          409;
      case Refusal.TOO_LARGE, DeniedException.OVER_QUOTA -> 413;
      default -> 422;
    };
  }

  private static Text text(Span span) {
    return new Text(span.text(), span.attributes().isEmpty() ? null : span.attributes().asMap());
  }
}
