package org.lattice.domain.residue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.NIOFSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.index.CheckedDirectory;
import org.lattice.domain.index.Grams;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;
import org.lattice.platform.local.DataFolder;

/** What a node no longer reads may still be on its disk. */
final class ResidueTest {
  private static final String ID = "a.test/pad";
  private static final String ANN = "ann@a.test";
  private static final String SECRET = "Hunter-🔑-22";

  @TempDir Path dir;

  @Test
  void aDeletedRowIsFoundInItsEarlierTable() throws Exception {
    Conversation document = Conversation.empty(ID);
    List<Op> ops =
        List.of(
            new Op.SetParticipant(ANN, Role.OWNER),
            new Op.AddMessage(1, 0),
            new Op.Edit(1, List.of(new Step.Insert(0, SECRET, Attributes.NONE))));
    document.order(Delta.of(new WriterId(ANN, 1), 1, 0, document.hash(), ByteString.EMPTY, ops), 1);
    byte[] key = Keys.DOCUMENT.of(ID);

    writeTables(
        new Store.Batch().put(key, document.save().toByteArray()), new Store.Batch().delete(key));

    Residue residue = search();
    assertThat(residue.findings()).extracting(Residue.Finding::place).containsExactly("DOCUMENT");
    assertThat(residue.unread()).isEmpty();
  }

  @Test
  void textInAnotherTableIsFoundAndARowThatCannotBeDecodedIsNamed() throws Exception {
    writeTables(
        new Store.Batch()
            .put(Keys.DOUBT.of("x"), SECRET.getBytes(UTF_8))
            .put(Keys.DOCUMENT.of(ID), new byte[] {99}));

    Residue residue = search();
    assertThat(residue.findings()).extracting(Residue.Finding::place).containsExactly("DOUBT");
    assertThat(residue.unread()).hasSize(1);
  }

  @Test
  void aDeletedEntryOfTheIndexIsFoundUntilItIsMergedAway() throws Exception {
    try (var files = new CheckedDirectory(new NIOFSDirectory(dir.resolve("index")))) {
      var unmerged = new IndexWriterConfig().setMergePolicy(NoMergePolicy.INSTANCE);
      try (IndexWriter writer = new IndexWriter(files, unmerged)) {
        writer.addDocument(entry("gone", "it is hunter-🔑-22."));
        writer.addDocument(entry("stays", "something else"));
        writer.commit();
        writer.deleteDocuments(new Term("id", "gone"));
      }
      assertThat(search().findings()).extracting(Residue.Finding::place).containsExactly("index");

      try (IndexWriter writer = new IndexWriter(files, new IndexWriterConfig())) {
        writer.forceMergeDeletes();
      }
      assertThat(search().findings()).isEmpty();
      assertThat(search().unread()).isEmpty();
    }
  }

  private static List<Field> entry(String id, String text) {
    List<Field> fields = new ArrayList<>(Grams.of(List.of(text).iterator()));
    fields.add(new StringField("id", id, Field.Store.NO));
    return fields;
  }

  private void writeTables(Store.Batch... batches) throws IOException {
    try (DataFolder folder = DataFolder.openOffline(dir)) {
      DurableStore store = folder.storage().store();
      store.open();
      for (Store.Batch batch : batches) {
        store.write(batch);
        store.flush();
      }
    }
  }

  private Residue search() throws IOException {
    Residue residue = new Residue(SECRET);
    residue.search(dir);
    return residue;
  }
}
