package org.lattice.domain.erasure;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.FilesProto.DueRow;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.domain.proto.FilesProto.UploaderRow;
import org.lattice.domain.proto.RecordsProto.ErasedFiles;

/**
 * Decides what becomes of each file that an erasure concerns. It stays if other text names it, or
 * if someone has uploaded it for a message that is yet to come.
 */
final class FileVerdicts {
  private final Ledger ledger;
  private final String id;
  private final FileCensus census;
  private boolean repeated;

  FileVerdicts(Ledger ledger, String conversation, FileCensus census) {
    this.ledger = ledger;
    this.id = conversation;
    this.census = census;
  }

  /** Whether a file that is to go was uploaded again by the author of its erased message. */
  boolean takesRepeatedUpload() {
    return repeated;
  }

  /** Null if nothing is to be done to it. */
  ErasedFiles.@Nullable File of(String digest, FileCensus.Named named) {
    ErasedFiles.File.Builder verdict = ErasedFiles.File.newBuilder().setDigest(digest);
    Map<String, UploaderRow> uploads = FileRows.uploaders(ledger.store(), id, digest);
    String name = named.name();
    boolean again = false;
    for (Map.Entry<String, UploaderRow> one : uploads.entrySet()) {
      String uploader = one.getKey();
      UploaderRow upload = one.getValue();
      if (upload.getVersion() == 0) {
        continue;
      }
      if (wasAttached(uploader, upload, named, uploads)) {
        verdict.addSpent(uploader);
      } else if (named.erased.containsKey(uploader) && upload.getVersion() <= named.mark()) {
        verdict.addSpent(uploader);
        again = true;
      } else if (name == null) {
        name = upload.getName();
      }
    }
    for (NamingRow naming : FileRows.namings(ledger.store(), id, digest)) {
      NamingRow staying = named.staying.get(naming.getAuthor());
      if (naming.getAuthor().isEmpty()) {
        // Before format 7, only this row shows an upload that came after the erasure.
        name = name == null && naming.getVersion() > census.end() ? naming.getName() : name;
      } else if (staying == null) {
        verdict.addErasedAuthors(naming.getAuthor());
      } else if (!staying.equals(naming)) {
        verdict.addNamings(staying);
      }
    }
    DueRow due = FileRows.due(ledger.store(), id, digest);
    if (name == null && named.erased.isEmpty() && due != null && due.getVersion() == 0) {
      return null; // A successor is about to name it.
    }
    if (name == null
        && named.erased.isEmpty()
        && uploads.isEmpty()
        && verdict.getErasedAuthorsCount() == 0
        && due == null) {
      return null; // Uploaded before format 7, and nothing shows that it has had its message.
    }
    if (name == null) {
      repeated |= again;
      return verdict.build();
    }
    return verdict.setName(name).build();
  }

  /** In bytes, what deleting it takes off the store. */
  long sizeOf(ErasedFiles.File verdict) {
    FileRow file =
        verdict.hasName() ? null : FileRows.find(ledger.store(), id, verdict.getDigest());
    return file == null ? 0 : file.getSize();
  }

  /** By its uploader, or in erased text by a colleague who cannot have got it otherwise. */
  private boolean wasAttached(
      String uploader,
      UploaderRow upload,
      FileCensus.Named named,
      Map<String, UploaderRow> uploads) {
    NamingRow staying = named.staying.get(uploader);
    return census.lastUnseenOf(uploader) >= upload.getVersion()
        || (staying != null && staying.getVersion() >= upload.getVersion())
        || named.erased.entrySet().stream()
            .filter(naming -> naming.getValue() >= upload.getVersion())
            .map(Map.Entry::getKey)
            .anyMatch(
                author ->
                    author.equals(uploader)
                        || (Names.isAt(author, ledger.domain()) && !uploads.containsKey(author)));
  }
}
