package org.lattice.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to 128 neighbouring items, held in columns. A column exists only once the items differ in it,
 * so plain Latin-1 text from one delta, or from a snapshot, costs a byte an item.
 */
final class Leaf extends Node {
  static final int MAX_ITEMS = 128;
  private static final int GROWTH = 16;

  /** With its columns' headers, and its place in a branch. */
  private static final int OWN_BYTES = 144;

  /** An insertion this large splits a leaf where it lands, so that a paste fills whole leaves. */
  private static final int BULK_ITEMS = 32;

  private static final byte[] NO_BYTES = {};
  private static final int[] NO_INTS = {};

  private int capacity;

  /** The code points, until {@link #wide} replaces it. */
  byte[] latin = NO_BYTES;

  /**
   * A code point and its {@link Styles style}, or {@link #deletedAt} its first deleting version.
   */
  private int @Nullable [] wide;

  /** Who inserted each item, and when. Empty while all have {@link #newest} and one writer. */
  int[] versions = NO_INTS;

  int[] writers = NO_INTS;
  int onlyWriter;

  /** Each is in use: attributes that no item has count towards no limit, so must not be kept. */
  private Styles styles = Styles.PLAIN;

  private @Nullable FormatMark @Nullable [] marks;

  Leaf() {}

  Leaf(byte[] latin) {
    this.latin = latin;
    size = capacity = latin.length;
  }

  Leaf(int[] items) {
    wide = items;
    size = capacity = items.length;
  }

  static int deletedAt(int version) {
    return ~version;
  }

  /** A code point, or a negative number for a deleted item. */
  int item(int index) {
    return wide == null ? latin[index] & 0xff : Styles.unstyled(wide[index]);
  }

  int[] items(int from, int to) {
    int[] items = new int[to - from];
    for (int i = from; i < to; i++) {
      items[i - from] = item(i);
    }
    return items;
  }

  boolean wasLiveAt(int index, int version) {
    int item = item(index);
    return version(index) <= version && (item >= 0 || ~item > version);
  }

  /** Whether the items are the same as at a version, and all live. */
  boolean isIntactSince(int version) {
    return newest <= version && live == size;
  }

  int liveAt(int version) {
    if (isIntactSince(version)) {
      return size;
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += wasLiveAt(i, version) ? 1 : 0;
    }
    return count;
  }

  int version(int index) {
    return isUniform() ? newest : versions[index];
  }

  int writer(int index) {
    return isUniform() ? onlyWriter : writers[index];
  }

  Attributes attributes(int index) {
    return wide == null ? Attributes.NONE : styles.of(wide[index]);
  }

  boolean hasAttributes() {
    return !styles.isPlain();
  }

  /** Whether all items are live, Latin-1 and without attributes. */
  boolean isPlainText() {
    return wide == null;
  }

  /** Of items that are all live. */
  String text(int from, int to) {
    if (wide == null) {
      return new String(latin, from, to - from, ISO_8859_1);
    }
    return hasAttributes()
        ? new String(items(from, to), 0, to - from)
        : new String(wide, from, to - from);
  }

  /** Where the items stop being like the one at {@code from}: deleted, or in its style. */
  int alikeEnd(int from) {
    if (wide == null || live == 0) {
      return size;
    }
    int end = from + 1;
    while (end < size && Styles.number(wide[end]) == Styles.number(wide[from])) {
      end++;
    }
    return end;
  }

  boolean isUniform() {
    return versions.length == 0;
  }

  /**
   * The position directly after the view's {@code count}th item from {@code from} on. If there are
   * too few, it counts on past the end as if all items there were seen.
   */
  int afterSeen(int from, int count, View view) {
    int end = from + count;
    if (newest <= view.base() || isUniform()) {
      return view.sees(newest, onlyWriter) ? end : size + count;
    }
    for (int at = from; at < end && at < size; ) {
      int stop = Math.min(end, size);
      end += countUnseen(at, stop, view.base(), view.writer());
      at = stop;
    }
    return end;
  }

  /** The inner loop of a rebase: {@link View#sees} without branches, which are unpredictable. */
  private int countUnseen(int from, int to, int base, int writer) {
    int unseen = 0;
    for (int i = from; i < to; i++) {
      int other = writers[i] ^ writer;
      unseen += ((base - versions[i]) & (other | -other)) >>> 31;
    }
    return unseen;
  }

  /** Where the stretch of seen, or else of unseen, items that starts at {@code from} ends. */
  int stretchEnd(int from, View view, boolean seen) {
    if (newest <= view.base() || isUniform()) {
      return view.sees(newest, onlyWriter) == seen ? size : from;
    }
    int base = view.base();
    int writer = view.writer();
    int end = from;
    while (end < size && (versions[end] <= base || writers[end] == writer) == seen) {
      end++;
    }
    return end;
  }

  /** The position directly after the {@code count}th live item, which must be here. */
  int afterLive(int count) {
    if (live == size) {
      return count;
    }
    int position = 0;
    for (int left = count; left > 0; position++) {
      left -= ~item(position) >>> 31;
    }
    return position;
  }

  int liveBefore(int position) {
    if (wide == null) {
      return position;
    }
    int deleted = 0;
    for (int i = 0; i < position; i++) {
      deleted += wide[i] >>> 31;
    }
    return position - deleted;
  }

  @Override
  long heapBytes() {
    int itemBytes = (wide == null ? 1 : Integer.BYTES) + (isUniform() ? 0 : 2 * Integer.BYTES);
    return OWN_BYTES + (long) capacity * itemBytes + styles.heapBytes();
  }

  @Override
  boolean isFull() {
    return size == MAX_ITEMS;
  }

  @Override
  int insert(int position, Insertion insertion) {
    int count = Math.min(insertion.remaining(), MAX_ITEMS - size);
    if (size + count > capacity) {
      takeColumns(this, 0, size + count);
    }
    Stamp stamp = insertion.stamp;
    if (size == 0) {
      onlyWriter = stamp.writer();
    } else if (isUniform() && (stamp.version() != newest || stamp.writer() != onlyWriter)) {
      addStampColumns();
    }
    if (position < size) {
      shift(position, count);
    }
    size += count;
    newest = Math.max(newest, stamp.version());
    int end = position + count;
    if (!isUniform()) {
      Arrays.fill(versions, position, end, stamp.version());
      Arrays.fill(writers, position, end, stamp.writer());
    }
    if (marks != null) {
      Arrays.fill(marks, position, end, null);
    }
    if (wide != null || !insertion.takeLatin(latin, position, count)) {
      insertion.take(widened(), position, count);
    }
    if (!insertion.attributes.isEmpty()) {
      styles = styles.add(widened(), position, end, insertion.attributes);
    }
    live += insertion.isDeleted() ? 0 : count;
    return count;
  }

  @Override
  long update(int from, int to, Update update) {
    return update.apply(this, from, to);
  }

  /** Returns the change in attribute weight. */
  long delete(int from, int to, int version) {
    long weight = 0;
    for (int i = from; i < to; i++) {
      if (item(i) >= 0) {
        live--;
        weight -= attributes(i).weight();
        widened()[i] = deletedAt(version);
      }
    }
    if (weight != 0) {
      setAttributes(allAttributes());
    }
    return weight;
  }

  /** Returns the change in attribute weight. */
  long format(int from, int to, Formatting formatting) {
    if (marks == null && formatting.leavesMarks()) {
      marks = new FormatMark[capacity];
    }
    long weight = 0;
    Attributes[] attributes = allAttributes();
    for (int i = from; i < to; i++) {
      if (item(i) >= 0) {
        formatting.visit(attributes[i], marks == null ? null : marks[i]);
        weight += formatting.attributes().weight() - attributes[i].weight();
        attributes[i] = formatting.attributes();
        if (marks != null) {
          marks[i] = formatting.marks();
        }
      }
    }
    setAttributes(attributes);
    return weight;
  }

  @Override
  Leaf split(int position, Insertion insertion) {
    int at = insertion.remaining() >= BULK_ITEMS ? position : size / 2;
    Leaf right = new Leaf();
    right.generation = generation;
    right.become(this, at, size);
    become(this, 0, at);
    if (hasAttributes()) {
      right.setAttributes(right.allAttributes());
      setAttributes(allAttributes());
    }
    return right;
  }

  @Override
  int touch(int position) {
    if (size == 0) {
      return 0;
    }
    int at = Math.min(position, size - 1);
    return item(at) + item(size - 1);
  }

  @Override
  Leaf copy() {
    Leaf copy = new Leaf();
    copy.become(this, 0, size);
    return copy;
  }

  private void become(Leaf source, int from, int to) {
    takeColumns(source, from, to - from);
    size = to - from;
    onlyWriter = source.onlyWriter;
    newest = size == 0 ? 0 : source.newest;
    summarize();
  }

  /** Recounts, and drops the stamp columns if they say nothing. */
  void summarize() {
    live = liveBefore(size);
    if (isUniform()) {
      return;
    }
    boolean alike = true;
    newest = 0;
    for (int i = 0; i < size; i++) {
      newest = Math.max(newest, versions[i]);
      alike &= versions[i] == versions[0] && writers[i] == writers[0];
    }
    if (alike) {
      onlyWriter = writers[0];
      versions = NO_INTS;
      writers = NO_INTS;
    }
  }

  /** Copies each column of {@code source}, from {@code from} on, with room for {@code count}. */
  private void takeColumns(Leaf source, int from, int count) {
    capacity = Math.ceilDiv(count, GROWTH) * GROWTH;
    int to = from + capacity;
    boolean stamped = !source.isUniform();
    latin = source.wide == null ? Arrays.copyOfRange(source.latin, from, to) : NO_BYTES;
    wide = source.wide == null || count == 0 ? null : Arrays.copyOfRange(source.wide, from, to);
    versions = stamped ? Arrays.copyOfRange(source.versions, from, to) : NO_INTS;
    writers = stamped ? Arrays.copyOfRange(source.writers, from, to) : NO_INTS;
    styles = source.styles;
    marks = source.marks == null ? null : Arrays.copyOfRange(source.marks, from, to);
  }

  private void addStampColumns() {
    versions = new int[capacity];
    writers = new int[capacity];
    Arrays.fill(versions, newest);
    Arrays.fill(writers, onlyWriter);
  }

  private void shift(int position, int count) {
    int to = position + count;
    int moved = size - position;
    if (wide == null) {
      System.arraycopy(latin, position, latin, to, moved);
    } else {
      System.arraycopy(wide, position, wide, to, moved);
    }
    if (!isUniform()) {
      System.arraycopy(versions, position, versions, to, moved);
      System.arraycopy(writers, position, writers, to, moved);
    }
    if (marks != null) {
      System.arraycopy(marks, position, marks, to, moved);
    }
  }

  private int[] widened() {
    if (wide == null) {
      wide = new int[capacity];
      for (int i = 0; i < size; i++) {
        wide[i] = latin[i] & 0xff;
      }
      latin = NO_BYTES;
    }
    return wide;
  }

  private Attributes[] allAttributes() {
    Attributes[] attributes = new Attributes[size];
    for (int i = 0; i < size; i++) {
      attributes[i] = attributes(i);
    }
    return attributes;
  }

  /** Takes one for each item. */
  void setAttributes(Attributes[] attributes) {
    boolean staysLatin = wide == null && Arrays.stream(attributes).allMatch(Attributes::isEmpty);
    styles = staysLatin ? Styles.PLAIN : Styles.assign(widened(), attributes);
  }
}
