package org.lattice.document;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where each writer of a conversation has got to, and the views of those with a backlog. */
final class Writers {
  /** More stale writers than this in one conversation at once pay a walk for each delta. */
  private static final int MAX_KEPT_VIEWS = 256;

  /** Closer to the head than this, a walk is short and the base is about to move on. */
  private static final int STALE_VERSIONS = 256;

  /** With this many writers as objects, all are packed. */
  private static final int MAX_RECENT = 4096;

  private static final int WRITER_BYTES = 280;
  private static final int AUTHOR_BYTES = 128;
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
    private boolean isRecent;

    Writer(int index) {
      this.index = index;
    }

    private Writer copy() {
      Writer copy = new Writer(index);
      copy.number = number;
      copy.base = base;
      copy.version = version;
      System.arraycopy(link, 0, copy.link, 0, link.length);
      return copy;
    }

    @Nullable Role role(String author, Participants participants) {
      if (revision != participants.revision()) {
        revision = participants.revision();
        role = participants.role(author);
      }
      return role;
    }
  }

  /** Takes each writer in turn. */
  interface Visitor {
    void visit(WriterId id, Writer writer) throws IOException;
  }

  /** The writers at one version, for any thread. */
  record Frozen(
      List<String> authors, WriterRows packed, Map<Integer, Recent> recent, ErasedMessages erased) {
    record Recent(WriterId id, Writer writer) {}

    int count() {
      return authors.size();
    }

    /** In index order, and without the links of erased versions. */
    void forEach(Visitor visitor) throws IOException {
      for (int index = 0; index < count(); index++) {
        Recent newer = recent.get(index);
        Writer writer = newer != null ? newer.writer() : packed.get(index);
        if (erased.covers(writer.version)) {
          Arrays.fill(writer.link, (byte) 0);
        }
        visitor.visit(
            newer != null ? newer.id() : new WriterId(authors.get(index), packed.id(index)),
            writer);
      }
    }
  }

  private static final class Author {
    final String address;
    int writers;

    Author(String address) {
      this.address = address;
    }
  }

  /** Those that have written since the last packing. They are newer than their packed rows. */
  private final Map<WriterId, Writer> recent = LinkedHashMap.newLinkedHashMap(2);

  private @Nullable PackedWriters packed;

  /** By index. */
  private final List<String> authors = new ArrayList<>(2);

  private final Map<String, Author> byAddress = HashMap.newHashMap(2);

  private long authorBytes;

  ErasedMessages erased = ErasedMessages.NONE;

  /** Least recently used first. */
  private final LinkedHashMap<Writer, View> keptViews = new LinkedHashMap<>();

  /** A known writer, or else a new one that counts only once it is {@link #add}ed. */
  Writer get(WriterId id) {
    Writer known = recent.get(id);
    if (known != null) {
      return known;
    }
    if (packed != null) {
      int index = packed.find(id);
      if (index != PackedWriters.NONE) {
        return packed.get(index);
      }
    }
    return new Writer(authors.size());
  }

  /** Takes a writer that is new, or that {@link #get} unpacked. */
  void add(WriterId id, Writer writer) {
    if (recent.size() == MAX_RECENT) {
      pack();
    }
    recent.put(id, writer);
    writer.isRecent = true;
    if (writer.index == authors.size()) {
      Author author = byAddress.computeIfAbsent(id.author(), Author::new);
      authorBytes += author.writers++ == 0 ? AUTHOR_BYTES + author.address.length() : 0;
      authors.add(author.address);
    }
  }

  String author(int index) {
    return authors.get(index);
  }

  /** Everyone who has a delta in the history. */
  Set<String> authors() {
    return Collections.unmodifiableSet(byAddress.keySet());
  }

  int count() {
    return authors.size();
  }

  /** The versions of the last deltas of the author's newest writers. */
  List<Integer> lastVersionsOf(String author, int most) {
    List<Integer> versions = new ArrayList<>();
    for (int index = authors.size(); versions.size() < Math.min(most, countOf(author)); ) {
      index = authors.subList(0, index).lastIndexOf(author);
      versions.add(lastVersionAt(index));
    }
    return versions;
  }

  private int lastVersionAt(int index) {
    for (Writer writer : recent.values()) {
      if (writer.index == index) {
        return writer.version;
      }
    }
    return packed == null ? 0 : packed.get(index).version;
  }

  int countOf(String author) {
    Author known = byAddress.get(author);
    return known == null ? 0 : known.writers;
  }

  /** Copies only those that have written since the last packing. */
  Frozen freeze() {
    Map<Integer, Frozen.Recent> copies = HashMap.newHashMap(recent.size());
    recent.forEach((id, writer) -> copies.put(writer.index, new Frozen.Recent(id, writer.copy())));
    return new Frozen(
        new ArrayList<>(authors),
        packed == null ? new WriterRows() : packed.freeze(),
        copies,
        erased);
  }

  private void pack() {
    PackedWriters rows = packed != null ? packed : new PackedWriters(authors);
    recent.forEach((id, writer) -> rows.put(id.id(), writer));
    packed = rows;
    recent.clear();
    keptViews.clear();
  }

  long weight() {
    long weight =
        erased.weight()
            + authorBytes
            + (long) WRITER_BYTES * recent.size()
            + (packed == null ? 0 : packed.weight());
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

  void forgetViews() {
    keptViews.clear();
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
    if (!writer.isRecent) {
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
