package org.lattice.replication.copy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.lattice.platform.StoreFiles.File;
import org.lattice.replication.proto.ReplicationProto.Offer;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.Scope;

/**
 * Takes what it lacks of an offer's files. A {@link Window} of slices is on its way while one
 * worker writes, and the other syncs and checks. The log is closed, so both are free.
 */
final class FileFetch {
  /** One large sync would hold up the logs of other shards on this disk. */
  private static final int SLICES_PER_SYNC = 16;

  private static final int MOST_WAITING_SYNCS = 8;

  /** The way to the donor, and what becomes of a fetch. */
  interface Owner {
    void send(SliceRequest.Builder request);

    void onFetched(FileFetch fetch);

    /** The file came whole from the donor, and is not sound. */
    void onDamaged(File file);
  }

  private static final class Part {
    final File file;
    final long resumedBytes;
    long askedBytes;
    long writtenBytes;

    Part(File file, long heldBytes) {
      this.file = file;
      resumedBytes = heldBytes;
      askedBytes = heldBytes;
      writtenBytes = heldBytes;
    }
  }

  private record Range(Part part, long offset, int length, long askedNanos) {}

  private final Scope scope;
  private final int donor;
  private final Offer offer;
  private final Owner owner;
  private final Arrivals arrivals;
  private final Map<File, Integer> numbers = new LinkedHashMap<>();
  private final Window window = new Window();
  private final Queue<Part> unasked = new ArrayDeque<>();
  private final NavigableMap<Long, Range> awaited = new TreeMap<>();
  private long requests;
  private long slices;
  private int writing;
  private int syncing;
  private int unfinished;
  private long doneBytes;
  private long logBytesSince;
  private boolean cancelled;

  FileFetch(Scope scope, Arrivals arrivals, int donor, Offer offer, Owner owner) {
    this.scope = scope;
    this.arrivals = arrivals;
    this.donor = donor;
    this.offer = offer;
    this.owner = owner;
    for (Offer.File file : offer.getFilesList()) {
      numbers.put(new File(file.getName(), file.getBytes(), file.getFingerprint()), numbers.size());
    }
  }

  Offer offer() {
    return offer;
  }

  List<File> files() {
    return List.copyOf(numbers.keySet());
  }

  /** How much more log the donor's store had settled, at its last word. */
  long logBytesSince() {
    return logBytesSince;
  }

  long bytesBeyond(FileFetch earlier) {
    return files().stream()
        .filter(file -> !earlier.numbers.containsKey(file))
        .mapToLong(File::bytes)
        .sum();
  }

  void start() {
    Map<File, Long> parts = new LinkedHashMap<>();
    scope.afterWrites(
        () -> {
          arrivals.close();
          parts.putAll(arrivals.expect(donor, files()));
        },
        then(
            () -> {
              unfinished = parts.size();
              doneBytes = totalBytes();
              parts.forEach(this::begin);
            }));
  }

  private void begin(File file, long heldBytes) {
    Part part = new Part(file, Math.min(heldBytes, file.bytes()));
    doneBytes -= file.bytes() - part.resumedBytes;
    if (part.resumedBytes < file.bytes()) {
      unasked.add(part);
    } else {
      finish(part);
    }
  }

  /** What follows a worker's job. */
  private Runnable then(Runnable step) {
    return () -> {
      if (!cancelled) {
        step.run();
        advance();
      }
    };
  }

  private void advance() {
    if (unfinished == 0) {
      cancel();
      owner.onFetched(this);
    }
    while (!cancelled
        && !unasked.isEmpty()
        && awaited.size() + writing < window.slices()
        && syncing < MOST_WAITING_SYNCS) {
      Part part = unasked.element();
      int length = (int) Math.min(offer.getSliceBytes(), part.file.bytes() - part.askedBytes);
      ask(new Range(part, part.askedBytes, length, scope.nanos()));
      part.askedBytes += length;
      if (part.askedBytes == part.file.bytes()) {
        unasked.remove();
      }
    }
  }

  private void ask(Range range) {
    SliceRequest.Builder request = nextRequest().setOffset(range.offset).setLength(range.length);
    awaited.put(request.getNumber(), range);
    owner.send(request.setFile(requireNonNull(numbers.get(range.part.file))));
  }

  private SliceRequest.Builder nextRequest() {
    return SliceRequest.newBuilder().setImage(offer.getImage()).setNumber(++requests);
  }

  /** Sends something that the donor will answer, and that shows whether anything was lost. */
  void repeat() {
    owner.send(nextRequest());
  }

  void onSlice(Slice slice) {
    Range range = slice.getPending() ? null : awaited.remove(slice.getNumber());
    if (range != null) {
      logBytesSince = slice.getLogBytesSince();
      writing++;
      scope.urgently(
          () -> arrivals.write(range.part.file, range.offset, slice.getData()),
          then(() -> onWritten(range)));
    }
    // Answers keep their order, so these were lost.
    Map<Long, Range> passed = awaited.headMap(slice.getNumber(), true);
    List<Range> lost = List.copyOf(passed.values());
    passed.clear();
    lost.forEach(this::ask);
  }

  private void onWritten(Range range) {
    Part part = range.part;
    writing--;
    window.took(scope.nanos() - range.askedNanos);
    doneBytes += range.length;
    part.writtenBytes += range.length;
    if (part.writtenBytes == part.file.bytes()) {
      finish(part);
    } else if (++slices % SLICES_PER_SYNC == 0) {
      syncing++;
      scope.inBackground(() -> arrivals.sync(part.file), then(() -> syncing--));
    }
  }

  private void finish(Part part) {
    AtomicBoolean sound = new AtomicBoolean();
    syncing++;
    scope.inBackground(
        () -> sound.set(arrivals.finish(part.file)), then(() -> onFinished(part, sound.get())));
  }

  private void onFinished(Part part, boolean sound) {
    syncing--;
    if (sound) {
      unfinished--;
    } else if (part.resumedBytes > 0) {
      begin(part.file, 0);
    } else {
      cancel();
      owner.onDamaged(part.file);
    }
  }

  long doneBytes() {
    return doneBytes;
  }

  long totalBytes() {
    return numbers.keySet().stream().mapToLong(File::bytes).sum();
  }

  void cancel() {
    cancelled = true;
  }
}
