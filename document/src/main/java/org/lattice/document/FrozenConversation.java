package org.lattice.document;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Conversation} at one version, which another thread may read while the original changes.
 * It shares the original's items, so making one costs one small object a message.
 */
public final class FrozenConversation {
  private final String id;
  private final long version;
  private final ByteString hash;
  private final long weight;
  private final Map<String, Role> participants;
  private final Map<String, Standing> absent;
  private final Attributes attributes;
  private final int level;
  final List<Message.Frozen> messages;

  FrozenConversation(Conversation original) {
    id = original.id();
    version = original.version();
    hash = original.hash();
    weight = original.weight();
    participants = ImmutableMap.copyOf(original.participants());
    absent = ImmutableMap.copyOf(original.absent());
    attributes = original.attributes;
    level = original.level;
    messages = original.inOrder().stream().map(Message::freeze).toList();
  }

  public String id() {
    return id;
  }

  public long version() {
    return version;
  }

  /** The history hash at {@link #version}. */
  public ByteString hash() {
    return hash;
  }

  public int level() {
    return level;
  }

  /** What it keeps in memory, as {@link Conversation#weight}. */
  public long weight() {
    return weight;
  }

  public Map<String, Role> participants() {
    return participants;
  }

  /** As {@link Conversation#absent}. */
  public Map<String, Standing> absent() {
    return absent;
  }

  /** Each call indexes the messages anew, so make it on the thread that reads. */
  public Document document() {
    Document document = new Reading(participants, attributes, level);
    messages.forEach(message -> document.place(document.messageCount(), message.thaw()));
    return document;
  }

  static final class Reading extends Document {
    private final Map<String, Role> participants;
    private final Attributes attributes;
    private final int level;

    private Reading(Map<String, Role> participants, Attributes attributes, int level) {
      this.participants = participants;
      this.attributes = attributes;
      this.level = level;
    }

    @Override
    public int level() {
      return level;
    }

    @Override
    public Map<String, Role> participants() {
      return participants;
    }

    @Override
    public @Nullable Role role(String address) {
      return participants.get(address);
    }

    @Override
    Attributes ownAttributes() {
      return attributes;
    }
  }
}
