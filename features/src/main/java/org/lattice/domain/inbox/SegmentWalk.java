package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingLong;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Goes down one segment of a {@link PlaceIndex} by rank, in step with the others, so that nothing
 * older than a page's last place is looked at. Lucene's own collector takes the segments one after
 * another, and may find a whole page in each. See journal/a-searchs-floor.md.
 */
final class SegmentWalk {
  private final LeafReaderContext segment;
  private final NumericDocValues ranks;
  private @Nullable Entries entries;

  /** Of the entry that is to be tried next, or of the segment's first until it is begun. */
  private long rank;

  /** A candidate has every run of letters. The {@code check} reads their positions. */
  private record Entries(
      DocIdSetIterator candidates,
      @Nullable TwoPhaseIterator check,
      SortedDocValues ids,
      BinaryDocValues places) {}

  private SegmentWalk(LeafReaderContext segment) throws IOException {
    this.segment = segment;
    this.ranks = DocValues.getNumeric(segment.reader(), PlaceIndex.RANK);
    this.rank = rankOf(0);
  }

  /** The next places that match, in order. They are fewer than are sought only at the end. */
  static List<Place> find(IndexSearcher searcher, Query query, Sought sought, Set<String> skipped)
      throws IOException {
    Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
    Queue<SegmentWalk> walks = new PriorityQueue<>(comparingLong(walk -> ~walk.rank));
    for (LeafReaderContext segment : searcher.getLeafContexts()) {
      walks.add(new SegmentWalk(segment));
    }
    TreeSet<Place> best = new TreeSet<>();
    while (!walks.isEmpty()
        && (best.size() < sought.least() || walks.element().rank >= best.getLast().rank())) {
      SegmentWalk walk = walks.remove();
      Place place = walk.rank <= sought.after().rank() ? walk.match() : null;
      if (place != null && sought.liesAhead(place) && !skipped.contains(place.conversation())) {
        best.add(place);
      }
      // Of equal ranks, another segment may have the earlier id.
      boolean passedThePage = best.size() > sought.least() && best.removeLast().equals(place);
      if (!passedThePage && walk.advance(weight)) {
        walks.add(walk);
      }
    }
    return List.copyOf(best);
  }

  private boolean advance(Weight weight) throws IOException {
    entries = entries == null ? begin(weight) : entries;
    if (entries == null) {
      return false;
    }
    Bits live = segment.reader().getLiveDocs();
    while (entries.candidates.nextDoc() != NO_MORE_DOCS) {
      if (live == null || live.get(entries.candidates.docID())) {
        rank = rankOf(entries.candidates.docID());
        return true;
      }
    }
    return false;
  }

  private @Nullable Entries begin(Weight weight) throws IOException {
    Scorer scorer = weight.scorer(segment);
    if (scorer == null) {
      return null;
    }
    TwoPhaseIterator check = scorer.twoPhaseIterator();
    return new Entries(
        check == null ? scorer.iterator() : check.approximation(),
        check,
        DocValues.getSorted(segment.reader(), PlaceIndex.ID),
        DocValues.getBinary(segment.reader(), PlaceIndex.PLACE));
  }

  private long rankOf(int entry) throws IOException {
    checkState(ranks.advanceExact(entry));
    return ranks.longValue();
  }

  private @Nullable Place match() throws IOException {
    if (entries == null || (entries.check != null && !entries.check.matches())) {
      return null;
    }
    int entry = entries.candidates.docID();
    checkState(entries.ids.advanceExact(entry));
    String id = entries.ids.lookupOrd(entries.ids.ordValue()).utf8ToString();
    return PlaceIndex.place(id, entries.places, entry);
  }
}
