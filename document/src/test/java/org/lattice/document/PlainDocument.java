package org.lattice.document;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.lattice.document.proto.DocumentProto;

/** The obvious document: lists of items, with no stamps, marks or trees. */
final class PlainDocument {
  private record Item(int codePoint, Map<String, String> attributes) {}

  private static final Item DELETED = new Item(-1, Map.of());

  private final Map<Long, List<Item>> messages = new HashMap<>();
  private final Set<Long> deletedMessages = new HashSet<>();
  private final Map<String, Role> participants = new HashMap<>();
  private Map<String, String> attributes = Map.of();

  void apply(List<Op> ops) {
    for (Op op : ops) {
      switch (op) {
        case Op.Edit edit -> apply(requireNonNull(messages.get(edit.message())), edit.steps());
        case Op.AddMessage add -> messages.put(add.id(), new ArrayList<>());
        case Op.DeleteMessage delete -> deletedMessages.add(delete.id());
        case Op.SetParticipant set -> participants.put(set.address(), set.role());
        case Op.RemoveParticipant remove -> participants.remove(remove.address());
        case Op.SetStanding _ -> {}
        case Op.SetAttribute set -> attributes = merge(attributes, Map.of(set.key(), set.value()));
      }
    }
  }

  private static void apply(List<Item> items, List<Step> steps) {
    int at = 0;
    for (Step step : steps) {
      at += step.keep();
      switch (step) {
        case Step.Insert insert -> items.addAll(at, items(insert.text(), insert.attributes()));
        case Step.Delete _ -> Collections.fill(items.subList(at, at + step.count()), DELETED);
        case Step.Format format ->
            items
                .subList(at, at + step.count())
                .replaceAll(item -> formatted(item, format.attributes()));
      }
      at += step.count();
    }
  }

  private static List<Item> items(String text, Attributes attributes) {
    Map<String, String> map = attributes.asMap();
    return text.codePoints().mapToObj(codePoint -> new Item(codePoint, map)).toList();
  }

  private static Item formatted(Item item, Attributes format) {
    return item.equals(DELETED)
        ? item
        : new Item(item.codePoint, merge(item.attributes, format.asMap()));
  }

  private static Map<String, String> merge(Map<String, String> old, Map<String, String> change) {
    Map<String, String> merged = new TreeMap<>(old);
    merged.putAll(change);
    merged.values().removeIf(String::isEmpty);
    return merged;
  }

  /** Compares every item with the document's encoded content. */
  void assertSameAs(Document document) throws InvalidProtocolBufferException {
    assertThat(document.participants()).isEqualTo(participants);
    assertThat(document.attributes()).isEqualTo(attributes);
    assertThat(document.messageCount()).isEqualTo(messages.size());
    for (var message : DocumentProto.Content.parseFrom(document.content()).getMessagesList()) {
      List<Item> items = new ArrayList<>();
      for (DocumentProto.Run run : message.getRunsList()) {
        items.addAll(Collections.nCopies(run.getDeleted(), DELETED));
        items.addAll(items(run.getText(), Ops.attributes(run.getAttributesList())));
      }
      assertThat(items).isEqualTo(messages.get(message.getId()));
      assertThat(document.length(message.getId()))
          .isEqualTo(items.size() - Collections.frequency(items, DELETED));
      assertThat(message.getDeleted()).isEqualTo(deletedMessages.contains(message.getId()));
    }
  }
}
