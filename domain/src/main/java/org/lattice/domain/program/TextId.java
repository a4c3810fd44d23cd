package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparing;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.List;
import org.lattice.document.Names;

/**
 * Names one writer's unsaved text, as {@code host:name:writer}. The id of a part of it ends with
 * the number of the part's last delta.
 */
record TextId(String conversation, long writer, long last) {
  static final long WHOLE = Long.MAX_VALUE;
  static final Comparator<TextId> ORDER =
      comparing(TextId::conversation)
          .thenComparingLong(TextId::writer)
          .thenComparingLong(TextId::last);

  static TextId parse(String id, String complaint) {
    List<String> parts = Splitter.on(':').splitToList(id);
    checkArgument(parts.size() == 3 || parts.size() == 4, "%s", complaint);
    String conversation = parts.get(0) + "/" + parts.get(1);
    Long writer = Longs.tryParse(parts.get(2));
    Long last = parts.size() == 3 ? Long.valueOf(WHOLE) : Longs.tryParse(parts.get(3));
    checkArgument(
        Names.isConversation(conversation) && writer != null && last != null && last >= 0,
        "%s",
        complaint);
    return new TextId(conversation, writer, last);
  }

  @Override
  public String toString() {
    return conversation.replace('/', ':') + ":" + writer + (last == WHOLE ? "" : ":" + last);
  }
}
