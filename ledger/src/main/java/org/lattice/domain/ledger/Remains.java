package org.lattice.domain.ledger;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Attachment;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.RecordsProto.ErasedFiles;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.platform.Store;

/**
 * What an account has left at its own domain beside a conversation's history: refused text, and
 * uploads that nobody has attached. Those go when its operator erases all of its messages.
 */
public final class Remains {
  private static final int TEXTS_PER_STEP = 1024;
  private static final int FILES_PER_STEP = 16;

  private Remains() {}

  public static boolean any(Store store, ConversationCopy copy, String address) {
    return !texts(store, copy, address).isEmpty() || !uploads(store, copy, address).isEmpty();
  }

  /** Takes some of them. */
  static void erase(Effects effects, ErasureStep.Remains step) {
    Store store = effects.ledger.store();
    ConversationCopy copy = effects.copy;
    if (step.getHoldsPlaced() != LegalHolds.placed(store)) {
      return;
    }
    Store.Batch rows = new Store.Batch();
    for (byte[] key : texts(store, copy, step.getAddress())) {
      var writer = new WriterId(step.getAddress(), Keys.number(key, key.length - 2 * Long.BYTES));
      rows.delete(key).put(Refusals.discardedKey(copy.id(), writer), Keys.NOTHING);
    }
    ErasedFiles.Builder files = ErasedFiles.newBuilder();
    uploads(store, copy, step.getAddress()).forEach(one -> files.addFilesBuilder().setDigest(one));
    new FileErasing(store, copy, files.build(), rows).apply();
    long scrub = effects.ledger.erasures().scrubs().getBegun() + 1;
    effects.touch();
    store.write(rows.put(Keys.SCRUB_WANTED.of(), Longs.toByteArray(scrub)));
    effects.announce(listener -> listener.erased(copy));
  }

  private static List<byte[]> texts(Store store, ConversationCopy copy, String address) {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = Keys.KEPT.of(address, copy.id());
    store.scanSizes(
        prefix, Keys.end(prefix), (key, _) -> keys.add(key) && keys.size() < TEXTS_PER_STEP);
    return keys;
  }

  private static List<String> uploads(Store store, ConversationCopy copy, String address) {
    List<String> digests = new ArrayList<>();
    byte[] prefix = Keys.FILE_UPLOADER.of(copy.id());
    store.scanSizes(
        prefix,
        Keys.end(prefix),
        (key, _) -> {
          String digest = Keys.name(key, prefix.length);
          if (Keys.name(key, Keys.afterName(key, prefix.length)).equals(address)
              && isOnlyTheirs(store, copy, digest, address)) {
            digests.add(digest);
          }
          return digests.size() < FILES_PER_STEP;
        });
    return digests;
  }

  private static boolean isOnlyTheirs(
      Store store, ConversationCopy copy, String digest, String address) {
    FileRow file = FileRows.find(store, copy.id(), digest);
    return file != null
        && file.getCameUnnamed()
        && FileRows.namings(store, copy.id(), digest).stream()
            .allMatch(naming -> naming.getAuthor().isEmpty())
        && FileRows.uploaders(store, copy.id(), digest).entrySet().stream()
            .allMatch(one -> one.getKey().equals(address) || one.getValue().getVersion() == 0)
        && copy.outbox.inOrder().stream()
            .flatMap(delta -> Attachment.namedBy(delta.ops()))
            .noneMatch(held -> held.digest().equals(digest));
  }
}
