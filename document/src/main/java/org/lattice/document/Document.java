package org.lattice.document;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What can be read of a conversation, on a server or a client. Positions and lengths count visible
 * code points. Methods that take a message's id throw {@link IllegalArgumentException} if there is
 * none, unless they say otherwise. Not thread-safe, even for reading.
 */
public abstract sealed class Document
    permits Conversation, FrozenConversation.Reading, LocalConversation {
  private final List<Message> inOrder = new ArrayList<>(2);
  private final MessageTable byId = new MessageTable();

  /** Spares a typist's next keystroke the look-up. */
  private @Nullable Message lastFound;

  Document() {}

  /** Sorted by address. Unmodifiable; copy it to keep it across a change. */
  public abstract Map<String, Role> participants();

  /** Null for someone who is not a participant. */
  public abstract @Nullable Role role(String address);

  /** The conversation's own attributes, such as its title. Immutable. */
  public final Map<String, String> attributes() {
    return ownAttributes().asMap();
  }

  abstract Attributes ownAttributes();

  /** The {@linkplain Levels rule level} under which the next delta is judged. */
  public abstract int level();

  public final int messageCount() {
    return inOrder.size();
  }

  /** The id of the {@code index}th of {@link #messages}. */
  public final long messageId(int index) {
    return inOrder.get(index).info.id();
  }

  /** In host order, so a parent comes before its replies. A client's unsaved ones come last. */
  public final List<MessageInfo> messages() {
    return inOrder.stream().map(message -> message.info).toList();
  }

  /** Null if there is none. */
  public final @Nullable MessageInfo message(long id) {
    Message message = find(id);
    return message == null ? null : message.info;
  }

  public final Authorship authorship(long message) {
    return get(message).authorship();
  }

  public final int length(long message) {
    return get(message).items.live();
  }

  /** How many of its items have been deleted. */
  public final int deletedCount(long message) {
    ItemTree items = get(message).items;
    return items.size() - items.live();
  }

  public final String text(long message) {
    return text(message, 0, Integer.MAX_VALUE);
  }

  /** At most this many code points of the text, from a position on. */
  public final String text(long message, int from, int most) {
    StringBuilder text = new StringBuilder();
    long end = (long) from + most;
    int position = 0;
    for (Leaf leaf : get(message).items.leaves()) {
      if (position + leaf.live <= from) {
        position += leaf.live;
        continue;
      }
      if (leaf.live == leaf.size && position >= from && position + leaf.size <= end) {
        text.append(leaf.text(0, leaf.size));
        position += leaf.size;
        continue;
      }
      for (int i = 0; i < leaf.size && position < end; i++) {
        if (leaf.item(i) >= 0 && position++ >= from) {
          text.appendCodePoint(leaf.item(i));
        }
      }
    }
    return text.toString();
  }

  /** The visible text in as few spans as possible. */
  public final List<Span> spans(long message) {
    return Lists.newArrayList(eachSpan(message));
  }

  /** As {@link #spans}, one at a time. All together they take many times the message's memory. */
  public final Iterable<Span> eachSpan(long message) {
    ItemTree items = get(message).items;
    return () -> new Spans(items);
  }

  /** What its items add towards {@link Limits#CONVERSATION_BYTES}. Known without reading them. */
  public final long size(long message) {
    ItemTree items = get(message).items;
    return (long) Limits.ITEM_WEIGHT * items.size() + items.attributeWeight();
  }

  /** What its items take in {@link #content}, which this does not make. */
  public final long contentBytes(long message) {
    return ContentForm.runsBytes(get(message).items);
  }

  /** The attributes of the visible item that follows {@code position}. */
  public final Attributes attributesAt(long message, int position) {
    ItemTree items = get(message).items;
    Objects.checkIndex(position, items.live());
    return items.attributes(items.afterLive(position + 1) - 1);
  }

  /** The canonical {@code Content}. A client's equals the server's while nothing is unsaved. */
  public ByteString content() {
    return ContentForm.write(this, participants());
  }

  /** As {@link #content}, for a {@link Crowd}. */
  public ByteString contentWithoutParticipants() {
    return ContentForm.write(this, Map.of());
  }

  /** SHA-256 of {@link #content}. */
  public final ByteString contentHash() {
    return Sha256.of(content());
  }

  final List<Message> inOrder() {
    return inOrder;
  }

  final MessageTable byId() {
    return byId;
  }

  final @Nullable Message find(long id) {
    if (lastFound == null || lastFound.id != id) {
      lastFound = byId.get(id);
    }
    return lastFound;
  }

  final Message get(long id) {
    Message message = find(id);
    if (message == null) {
      throw new IllegalArgumentException("there is no message " + id);
    }
    return message;
  }

  /** Puts a message at an index of the order, moving it if it is here already. */
  final void place(int index, Message message) {
    if (!byId.put(message)) {
      inOrder.remove(inOrder.lastIndexOf(message));
    }
    inOrder.add(index, message);
  }
}
