package org.lattice.document;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where each writer of a conversation has got to, and the views of those with a backlog. */
final class Writers {
  /** More stale writers than this in one conversation at once pay a walk for each delta. */
  private static final int MAX_KEPT_VIEWS = 256;

  /** Closer to the head than this, a walk is short and the base is about to move on. */
  private static final int STALE_VERSIONS = 256;

  private static final int WRITER_BYTES = 280;
  private static final int REMEMBERED_BRANCH_BYTES = 144;

  /** A writer's last delta. The index stands for the writer in stamps. */
  static final class Writer {
    final int index;
    long number;
    int base;
    int version;
    final byte[] link = new byte[Delta.LINK_BYTES];

    /** The author's role as of one {@link Participants#revision}. */
    private @Nullable Role role;

    private long revision;

    private Writer(int index) {
      this.index = index;
    }

    @Nullable Role role(String author, Participants participants) {
      if (revision != participants.revision()) {
        revision = participants.revision();
        role = participants.role(author);
      }
      return role;
    }
  }

  private final Map<WriterId, Writer> byId = LinkedHashMap.newLinkedHashMap(2);

  /** By index. */
  private final List<String> authors = new ArrayList<>(2);

  /** Least recently used first. */
  private final LinkedHashMap<Writer, View> keptViews = new LinkedHashMap<>();

  /** A known writer, or else a new one that counts only once it is {@link #add}ed. */
  Writer get(WriterId id) {
    Writer known = byId.get(id);
    return known == null ? new Writer(byId.size()) : known;
  }

  void add(WriterId id, Writer writer) {
    byId.put(id, writer);
    authors.add(id.author());
  }

  String author(int index) {
    return authors.get(index);
  }

  /** In index order. */
  Map<WriterId, Writer> all() {
    return Collections.unmodifiableMap(byId);
  }

  long weight() {
    long weight = (long) WRITER_BYTES * byId.size();
    if (!keptViews.isEmpty()) {
      for (View view : keptViews.values()) {
        weight += (long) REMEMBERED_BRANCH_BYTES * view.rememberedBranches();
      }
    }
    return weight;
  }

  /** The view for a delta. A kept one is taken out, since a refused delta spoils its counts. */
  View takeView(Writer writer, int base, int head) {
    View view = orNew(keptViews.isEmpty() ? null : keptViews.remove(writer), writer, base);
    if (base == writer.base && head - base >= STALE_VERSIONS) {
      view.startRemembering();
    }
    return view;
  }

  /** A view to read with. */
  View peekView(Writer writer, int base) {
    return orNew(keptViews.get(writer), writer, base);
  }

  private static View orNew(@Nullable View kept, Writer writer, int base) {
    return kept != null && kept.base() == base ? kept : new View(base, writer.index);
  }

  /** Notes an applied delta, and keeps its view if the writer stays on one base. */
  void advance(Writer writer, Delta delta, Stamp stamp) {
    View view = stamp.view();
    if (writer.number == 0) {
      add(delta.writer(), writer);
    }
    if (view.base() == writer.base && view.rememberedBranches() > 0) {
      keptViews.put(writer, view);
      if (keptViews.size() > MAX_KEPT_VIEWS) {
        keptViews.pollFirstEntry();
      }
    }
    writer.number = delta.number();
    writer.base = view.base();
    writer.version = stamp.version();
    delta.copyLinkTo(writer.link);
  }
}
