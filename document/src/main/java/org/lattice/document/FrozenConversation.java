package org.lattice.document;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Conversation} at one version, which another thread may read while the original changes.
 * It shares the original's items, so making one costs two references a message.
 */
public final class FrozenConversation {
  private final String id;
  private final long version;
  private final ByteString hash;
  private final Map<String, Role> participants;
  private final Attributes attributes;
  private final MessageInfo[] infos;
  private final Extent[] roots;

  FrozenConversation(Conversation original) {
    id = original.id();
    version = original.version();
    hash = original.hash();
    participants = ImmutableMap.copyOf(original.participants());
    attributes = original.attributes;
    List<Message> messages = original.inOrder();
    infos = new MessageInfo[messages.size()];
    roots = new Extent[messages.size()];
    for (int i = 0; i < roots.length; i++) {
      infos[i] = messages.get(i).info;
      roots[i] = messages.get(i).items.freeze();
    }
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

  /** Each call indexes the messages anew, so make it on the thread that reads. */
  public Document document() {
    Document document = new Reading(participants, attributes);
    for (int i = 0; i < roots.length; i++) {
      document.place(i, new Message(infos[i], new ItemTree(roots[i])));
    }
    return document;
  }

  static final class Reading extends Document {
    private final Map<String, Role> participants;
    private final Attributes attributes;

    private Reading(Map<String, Role> participants, Attributes attributes) {
      this.participants = participants;
      this.attributes = attributes;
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
