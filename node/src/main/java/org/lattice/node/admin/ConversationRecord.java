package org.lattice.node.admin;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Conversation;
import org.lattice.document.Deletion;
import org.lattice.document.MessageInfo;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Span;
import org.lattice.document.Step;
import org.lattice.protocol.Version;
import tools.jackson.core.JsonGenerator;

/**
 * Writes what happened in one conversation during a period, as JSON for people to read. It is given
 * the history from its start. docs/audit.md describes the result.
 */
final class ConversationRecord {
  private final Conversation document;
  private final Period period;
  private final JsonGenerator out;
  private final Set<Long> changed = new HashSet<>();
  private final Set<Map.Entry<Long, String>> links = new HashSet<>();
  private final Map<String, File> files = new LinkedHashMap<>();

  /** Kept back, since the next key may delete the letter beside it. */
  private @Nullable Cut cut;

  private long hostsWordThrough;

  private record Cut(Version first, long message, int position, StringBuilder text) {}

  private record File(String digest, String name, String path) {}

  private record Text(String text, @Nullable Map<String, String> attributes) {}

  private record Message(
      long id,
      @Nullable Long parent,
      String author,
      String time,
      List<String> editors,
      String changed,
      boolean deleted,
      String text,
      @Nullable List<Text> spans) {}

  /** The document must be empty. {@code copy} is the state of this server's. */
  ConversationRecord(Conversation document, Period period, String copy, JsonGenerator out) {
    this.document = document;
    this.period = period;
    this.out = out;
    out.writeStartObject()
        .writeStringProperty("conversation", document.id())
        .writeStringProperty("copy", copy)
        .writeArrayPropertyStart("events");
  }

  void add(Version version) throws Refusal {
    boolean counts = period.holds(version.entry().timeMillis());
    List<Deletion> deletions = counts ? Deletion.by(version.entry(), document) : List.of();
    Map<String, String> attributes = document.attributes();
    document.replay(version.entry(), () -> true);
    hostsWordThrough = version.isOnHostsWord() ? version.number() : hostsWordThrough;
    if (counts) {
      deletions.forEach(deletion -> addDeletion(version, deletion));
      version.entry().ops().forEach(op -> add(version, op, attributes));
    }
  }

  void finish() {
    endCut();
    out.writeEndArray();
    if (hostsWordThrough > 0) {
      out.writeNumberProperty("hosts_word_through", hostsWordThrough);
    }
    out.writeNumberProperty("version", document.version())
        .writeStringProperty("hash", HexFormat.of().formatHex(document.hash().toByteArray()))
        .writePOJOProperty("attributes", document.attributes())
        .writePOJOProperty(
            "participants", Maps.transformValues(document.participants(), role -> name(role)))
        .writeArrayPropertyStart("messages");
    for (MessageInfo info : document.messages()) {
      if (changed.contains(info.id())) {
        out.writePOJO(message(info));
      }
    }
    out.writeEndArray().writePOJOProperty("files", files.values()).writeEndObject().flush();
  }

  private void add(Version version, Op op, Map<String, String> attributesBefore) {
    switch (op) {
      case Op.Edit edit -> addEdit(version, edit);
      case Op.AddMessage add -> changed.add(add.id());
      case Op.DeleteMessage delete -> {
        changed.add(delete.id());
        event(version, "message_deleted", "message", delete.id()).writeEndObject();
      }
      case Op.SetParticipant set ->
          event(version, "role_set", "address", set.address())
              .writeStringProperty("role", name(set.role()))
              .writeEndObject();
      case Op.RemoveParticipant removal ->
          event(version, "removed", "address", removal.address()).writeEndObject();
      case Op.SetAttribute set -> {
        String before = attributesBefore.getOrDefault(set.key(), "");
        if (!before.equals(set.value())) {
          event(version, "attribute_set", "key", set.key())
              .writeStringProperty("value", set.value())
              .writeStringProperty("before", before)
              .writeEndObject();
        }
      }
      case Op.SetStanding _ -> {}
    }
  }

  /** A link or a file may be gone by the end, and is no part of any deleted text. */
  private void addEdit(Version version, Op.Edit edit) {
    changed.add(edit.message());
    if (cut != null
        && cut.message() == edit.message()
        && edit.steps().stream().anyMatch(Step.Insert.class::isInstance)) {
      endCut();
    }
    for (Attachment file : Attachment.namedBy(List.of(edit)).toList()) {
      note(file);
      event(version, "file_attached", "message", edit.message())
          .writeStringProperty("name", file.name())
          .writeStringProperty("digest", file.digest())
          .writeEndObject();
    }
    for (Step step : edit.steps()) {
      String link =
          switch (step) {
            case Step.Insert insert -> insert.attributes().get("link");
            case Step.Format format -> format.attributes().get("link");
            case Step.Delete _ -> null;
          };
      if (link != null && !link.isEmpty() && links.add(Map.entry(edit.message(), link))) {
        event(version, "linked", "message", edit.message())
            .writeStringProperty("link", link)
            .writeEndObject();
      }
    }
  }

  private void addDeletion(Version version, Deletion next) {
    int end = next.position() + next.text().codePointCount(0, next.text().length());
    if (cut != null
        && cut.message() == next.message()
        && cut.first().writer().author().equals(version.writer().author())
        && (cut.position() == end || cut.position() == next.position())) {
      cut.text().insert(cut.position() == end ? 0 : cut.text().length(), next.text());
      cut = new Cut(cut.first(), cut.message(), next.position(), cut.text());
    } else {
      endCut();
      cut = new Cut(version, next.message(), next.position(), new StringBuilder(next.text()));
    }
  }

  private void endCut() {
    Cut ended = cut;
    cut = null;
    if (ended != null) {
      event(ended.first(), "text_deleted", "message", ended.message())
          .writeStringProperty("text", ended.text().toString())
          .writeEndObject();
    }
  }

  /** Leaves its object open. */
  private JsonGenerator event(Version version, String type, String key, Object subject) {
    endCut();
    return out.writeStartObject()
        .writeStringProperty("type", type)
        .writeStringProperty("time", time(version.entry().timeMillis()))
        .writeStringProperty("by", version.writer().author())
        .writeNumberProperty("version", version.number())
        .writePOJOProperty(key, subject);
  }

  private Message message(MessageInfo info) {
    List<Text> spans = new ArrayList<>();
    Iterable<Span> all = document.eachSpan(info.id());
    if (Iterables.any(all, span -> !span.attributes().isEmpty())) {
      for (Span span : all) {
        Attachment file = Attachment.of(span.attributes());
        if (file != null) {
          note(file);
        }
        spans.add(
            new Text(span.text(), span.attributes().isEmpty() ? null : span.attributes().asMap()));
      }
    }
    return new Message(
        info.id(),
        info.parent() == 0 ? null : info.parent(),
        info.author(),
        time(info.timeMillis()),
        document.authorship(info.id()).editors().asList(),
        time(document.authorship(info.id()).changedMillis()),
        info.deleted(),
        document.text(info.id()),
        spans.isEmpty() ? null : spans);
  }

  private void note(Attachment file) {
    files.putIfAbsent(file.digest(), new File(file.digest(), file.name(), file.path()));
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  private static String name(Enum<?> value) {
    return Ascii.toLowerCase(value.name());
  }
}
