package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.index.Grams;
import org.lattice.domain.index.OpenIndex;
import org.lattice.domain.ledger.Keys;
import org.lattice.platform.Store;

/**
 * A shard's stored conversations in Lucene, the most recent first. Each is one entry, with its
 * place, this domain's participants and its text. It only names the conversations that are worth
 * reading: who may see them, and what is shown, is for the ledger to say. Calls block.
 */
final class PlaceIndex {
  /** Raise it when entries or {@link Search#texts} change, and each entry is made again. */
  private static final int FORM = 2;

  static final String ID = "id";
  static final String RANK = "rank";
  static final String PLACE = "place";
  private static final String CHANGED = "changed";
  private static final String LOCAL = "local";

  /** The row's key and a digest of all that the entry was made from. They sort as the rows do. */
  private static final String SOURCE = "source";

  private static final Term TEXTLESS = new Term("textless", "");
  private static final Sort BY_ID = new Sort(new SortField(ID, SortField.Type.STRING));
  private static final Sort BY_RANK =
      new Sort(
          new SortField(RANK, SortField.Type.LONG, true), new SortField(ID, SortField.Type.STRING));

  private static final int COMPARED_BYTES_PER_STEP = 2 << 20;

  private final OpenIndex lucene;

  PlaceIndex(Directory files) throws IOException {
    this.lucene = new OpenIndex(files, BY_RANK);
  }

  OpenIndex lucene() {
    return lucene;
  }

  /** It is left among the {@link #textless}. */
  void putWithoutText(StoredConversation stored) throws IOException {
    put(stored, List.of(Grams.ofAnything(), field(TEXTLESS)));
  }

  void put(StoredConversation stored, List<Field> text) throws IOException {
    Term id = new Term(ID, stored.id());
    if (stored.locals().isEmpty()) {
      lucene.writer().deleteDocuments(id);
      return;
    }
    Place place = stored.place();
    List<Field> fields = new ArrayList<>(text);
    fields.add(field(id));
    fields.add(field(new Term(SOURCE, source(stored))));
    fields.add(new SortedDocValuesField(ID, id.bytes()));
    fields.add(new NumericDocValuesField(RANK, place.rank()));
    fields.add(new LongPoint(CHANGED, place.changedIndex()));
    fields.add(new BinaryDocValuesField(PLACE, new BytesRef(place.encode())));
    stored.locals().forEach(address -> fields.add(field(new Term(LOCAL, address))));
    lucene.writer().updateDocument(id, fields);
  }

  /**
   * Makes the entries agree with some rows of the store, from a key on. What differs is left
   * textless. Returns where to go on, or null at the end.
   */
  byte @Nullable [] reconcile(Store store, byte[] from) throws IOException {
    LinkedHashMap<BytesRef, StoredConversation> rows = new LinkedHashMap<>();
    int[] bytes = {0};
    byte[] @Nullable [] rest = {null};
    store.scan(
        from,
        Keys.end(Keys.CONVERSATION.of()),
        (key, row) -> {
          if (bytes[0] >= COMPARED_BYTES_PER_STEP) {
            rest[0] = key;
            return false;
          }
          bytes[0] += key.length + row.length;
          StoredConversation stored = StoredConversation.parse(Keys.name(key, 1), row);
          if (!stored.locals().isEmpty()) {
            rows.put(source(stored), stored);
          }
          return true;
        });
    BytesRef end = new BytesRef(rest[0] == null ? Keys.end(Keys.CONVERSATION.of()) : rest[0]);
    Set<BytesRef> kept =
        lucene.read(
            searcher ->
                keepOnly(rows.keySet(), searcher.getIndexReader(), new BytesRef(from), end));
    rows.keySet().removeAll(kept);
    for (StoredConversation stored : rows.values()) {
      putWithoutText(stored);
    }
    lucene.publish();
    return rest[0];
  }

  /** Deletes the other entries of a range of sources, and returns the sources that it found. */
  private Set<BytesRef> keepOnly(
      Set<BytesRef> wanted, IndexReader reader, BytesRef from, BytesRef end) throws IOException {
    Set<BytesRef> kept = new HashSet<>();
    Terms terms = MultiTerms.getTerms(reader, SOURCE);
    TermsEnum sources = terms == null ? TermsEnum.EMPTY : terms.iterator();
    if (sources.seekCeil(from) == TermsEnum.SeekStatus.END) {
      return kept;
    }
    Bits live = MultiBits.getLiveDocs(reader);
    PostingsEnum entries = null;
    for (BytesRef at = sources.term(); at != null && at.compareTo(end) < 0; at = sources.next()) {
      entries = sources.postings(entries, PostingsEnum.NONE);
      while (entries.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        if (live != null && !live.get(entries.docID())) {
          continue;
        }
        if (wanted.contains(at)) {
          kept.add(BytesRef.deepCopyOf(at));
        } else {
          lucene.writer().deleteDocuments(new Term(SOURCE, at));
        }
      }
    }
    return kept;
  }

  /** Leaves out the conversations that {@code skipped} names. */
  Found find(Sought sought, Reach reach, Set<String> skipped) {
    Query among = among(reach);
    return lucene.read(
        searcher ->
            sought.words().isEmpty()
                ? new Found(
                    find(searcher, sought, among, new MatchAllDocsQuery(), skipped), List.of())
                : new Found(
                    find(searcher, sought, among, Grams.query(sought.words()), skipped),
                    find(searcher, sought.unindexed(), among, Grams.unknown(), skipped)));
  }

  private static Query among(Reach reach) {
    BooleanQuery.Builder any = new BooleanQuery.Builder();
    reach.participants().forEach(one -> any.add(new TermQuery(new Term(LOCAL, one)), Occur.SHOULD));
    if (!reach.joined().isEmpty()) {
      any.add(
          new TermInSetQuery(ID, reach.joined().stream().map(BytesRef::new).toList()),
          Occur.SHOULD);
    }
    return any.build();
  }

  /** The most recent conversations whose text is still to be indexed. */
  List<String> textless(int most) {
    return lucene.read(
        searcher ->
            Arrays.stream(searcher.search(new TermQuery(TEXTLESS), most, BY_RANK).scoreDocs)
                .map(PlaceIndex::conversation)
                .toList());
  }

  private static List<Place> find(
      IndexSearcher searcher, Sought sought, Query among, Query text, Set<String> skipped)
      throws IOException {
    BooleanQuery.Builder query = new BooleanQuery.Builder();
    query.add(among, Occur.FILTER).add(text, Occur.FILTER);
    if (!sought.isLate()) {
      return SegmentWalk.find(searcher, query.build(), sought, skipped);
    }
    query.add(
        LongPoint.newRangeQuery(CHANGED, sought.sinceIndex() + 1, Long.MAX_VALUE), Occur.FILTER);
    Object[] after = {new BytesRef(sought.after().conversation())};
    List<Place> places = new ArrayList<>();
    for (int count = sought.least(); ; count *= 2) {
      FieldDoc last = new FieldDoc(searcher.getIndexReader().maxDoc(), Float.NaN, after);
      var best = new TopFieldCollectorManager(BY_ID, count, last, count);
      ScoreDoc[] hits = searcher.search(query.build(), best).scoreDocs;
      places.addAll(places(searcher.getLeafContexts(), hits, skipped));
      if (hits.length < count || places.size() >= sought.least()) {
        places.sort(sought.order());
        return places;
      }
      after = ((FieldDoc) hits[count - 1]).fields;
    }
  }

  /** In the order of the files. */
  private static List<Place> places(
      List<LeafReaderContext> segments, ScoreDoc[] hits, Set<String> skipped) throws IOException {
    List<Place> places = new ArrayList<>();
    Map<Integer, BinaryDocValues> opened = new HashMap<>();
    for (ScoreDoc hit : Arrays.stream(hits).sorted(comparingInt(one -> one.doc)).toList()) {
      String conversation = conversation(hit);
      if (skipped.contains(conversation)) {
        continue;
      }
      LeafReaderContext segment = segments.get(ReaderUtil.subIndex(hit.doc, segments));
      BinaryDocValues values = opened.get(segment.ord);
      if (values == null) {
        values = DocValues.getBinary(segment.reader(), PLACE);
        opened.put(segment.ord, values);
      }
      places.add(place(conversation, values, hit.doc - segment.docBase));
    }
    return places;
  }

  static Place place(String conversation, BinaryDocValues places, int entry) throws IOException {
    checkState(places.advanceExact(entry));
    BytesRef bytes = places.binaryValue();
    return Place.decode(conversation, ByteBuffer.wrap(bytes.bytes, bytes.offset, bytes.length));
  }

  private static String conversation(ScoreDoc hit) {
    Object[] sortedBy = ((FieldDoc) hit).fields;
    return ((BytesRef) sortedBy[sortedBy.length - 1]).utf8ToString();
  }

  private static BytesRef source(StoredConversation stored) {
    Hasher digest = Hashing.murmur3_128(FORM).newHasher().putBytes(stored.place().encode());
    stored.locals().forEach(address -> digest.putString(address, UTF_8).putByte((byte) 0));
    return new BytesRef(
        Bytes.concat(Keys.CONVERSATION.of(stored.id()), Longs.toByteArray(digest.hash().asLong())));
  }

  private static Field field(Term term) {
    return new StringField(term.field(), term.bytes(), Field.Store.NO);
  }
}
