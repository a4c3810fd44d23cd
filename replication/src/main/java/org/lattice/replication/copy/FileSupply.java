package org.lattice.replication.copy;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.StorageException;
import org.lattice.platform.StoreFiles;
import org.lattice.replication.log.Position;
import org.lattice.replication.log.SettledMark;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;
import org.lattice.replication.proto.ReplicationProto.Offer;
import org.lattice.replication.proto.ReplicationProto.Slice;
import org.lattice.replication.proto.ReplicationProto.SliceRequest;
import org.lattice.replication.scope.Scope;

/**
 * Offers an image of the store, and reads whichever slices of its files are asked for, in order.
 */
final class FileSupply {
  /** A flush, or the node's next life, waits for whatever the worker has been given. */
  private static final int MOST_READS = 8;

  /** What a supply needs of its node. */
  interface Source {
    /** The store as it is now. */
    DumpBlock.Head describeStore();

    /** Of the log that has been settled after an index. Vast, if some of it is gone. */
    long settledBytesSince(long index);
  }

  private final Scope scope;
  private final Source owner;
  private final int sliceBytes;
  private final Consumer<Slice.Builder> send;

  private final Queue<SliceRequest> waiting = new ArrayDeque<>();

  /** The numbers of the requests that the worker has. They are older than any that wait. */
  private final Queue<Long> reading = new ArrayDeque<>();

  /** For the background worker alone. */
  private StoreFiles.@Nullable Image image;

  private @Nullable Offer offer;
  private boolean preparing;

  FileSupply(Scope scope, Source owner, int sliceBytes, Consumer<Slice.Builder> send) {
    this.scope = scope;
    this.owner = owner;
    this.sliceBytes = sliceBytes;
    this.send = send;
  }

  void serve(SliceRequest request) {
    Slice.Builder answer = Donor.answer(request);
    if (offer == null) {
      prepare(request.getSuspect());
      send.accept(answer.setPending(true));
    } else if (request.getNumber() == 0) {
      send.accept(answer.setOffer(offer));
    } else if (request.getLength() == 0) {
      long answered = reading.isEmpty() ? request.getNumber() : reading.element() - 1;
      send.accept(answer.setNumber(answered).setPending(true));
    } else {
      waiting.add(request);
      readOn(offer.getHead().getSettledIndex());
    }
  }

  private void readOn(long settled) {
    while (reading.size() < MOST_READS && !waiting.isEmpty()) {
      SliceRequest request = waiting.remove();
      Slice.Builder answer = Donor.answer(request);
      reading.add(request.getNumber());
      scope.inBackground(
          () -> read(request, answer),
          () -> {
            reading.remove();
            readOn(settled);
            send.accept(answer.setLogBytesSince(owner.settledBytesSince(settled)));
          });
    }
  }

  private void read(SliceRequest request, Slice.Builder answer) {
    StoreFiles.Image held = requireNonNull(image);
    StoreFiles.File file = held.files().get(request.getFile());
    answer.setData(unsafeWrap(held.read(file, request.getOffset(), request.getLength())));
  }

  private void prepare(String suspect) {
    if (preparing) {
      return;
    }
    preparing = true;
    DumpBlock.Head before = owner.describeStore();
    Offer.Builder made = Offer.newBuilder().setHead(before).setSliceBytes(sliceBytes);
    scope.inBackground(
        () -> makeImage(suspect, made),
        () -> {
          preparing = false;
          DumpBlock.Head after = owner.describeStore();
          // Otherwise the image's history is in doubt, and the next request has another made.
          if (after.getEra() == before.getEra() && after.getOrigin() == before.getOrigin()) {
            offer = made.setImage(scope.random().nextLong()).build();
            send.accept(Slice.newBuilder().setOffer(offer));
          }
        });
  }

  /** A late repeat of a transfer's first request may have begun it again, with other files. */
  boolean knows(SliceRequest request) {
    return request.getNumber() == 0 || (offer != null && offer.getImage() == request.getImage());
  }

  private void makeImage(String suspect, Offer.Builder made) {
    closeImage();
    StoreFiles files = scope.storage().store().files();
    if (!suspect.isEmpty()) {
      files.check(suspect);
    }
    image = files.image();
    Position settled = SettledMark.of(image);
    if (settled.index() < made.getHead().getSettledIndex()) {
      throw StorageException.damaged("the store's files lack rows that it has flushed", null);
    }
    made.getHeadBuilder().setSettledIndex(settled.index()).setSettledTerm(settled.term());
    for (StoreFiles.File file : image.files()) {
      made.addFilesBuilder()
          .setName(file.name())
          .setBytes(file.bytes())
          .setFingerprint(file.fingerprint());
    }
  }

  private void closeImage() {
    if (image != null) {
      image.close();
    }
  }

  void close() {
    waiting.clear();
    scope.inBackground(this::closeImage, () -> {});
  }
}
