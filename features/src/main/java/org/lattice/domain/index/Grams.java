package org.lattice.domain.index;

import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Text as the index holds it: every run of three characters with its position, and which runs of
 * one and two occur. So any part of a word or phrase is found exactly, in any script.
 */
public final class Grams {
  private static final String THREES = "threes";
  private static final String SHORTS = "shorts";
  private static final FieldType WITH_POSITIONS = type(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);
  private static final FieldType BARE = type(IndexOptions.DOCS);

  /** A gram is its length, and then three characters. This one marks a text that may hold any. */
  private static final long ANY = 0;

  private static final int LENGTH_SHIFT = 3 * Character.SIZE;

  /** One text is indexed in memory. At either limit that takes about 40 MB, and it is given up. */
  private static final int MOST_CHARACTERS = 16 << 20;

  private static final int MOST_GRAMS = 1 << 19;

  /** So short a text cannot reach the limit, so its different runs of three are not counted. */
  private static final int UNCOUNTED_CHARACTERS = 1 << 16;

  /** What has this much of a phrase is worth reading. */
  private static final int MOST_SOUGHT_CHARACTERS = 48;

  private static final CharMatcher BLANK = CharMatcher.whitespace();

  private Grams() {}

  /** The pieces are folded, and are read as the fields are indexed. No match spans two. */
  public static List<Field> of(Iterator<String> pieces) {
    LongSet shorts = new LongOpenHashSet(512);
    return List.of(
        new Field(THREES, new Threes(pieces, shorts), WITH_POSITIONS),
        new Field(SHORTS, new Shorts(shorts), BARE));
  }

  /** For a text that is {@link #unknown}. */
  public static Field ofAnything() {
    return new Field(SHORTS, new Shorts(LongSet.of(ANY)), BARE);
  }

  /** The texts with all of these folded words. A space stands for any blanks. */
  public static Query query(List<String> words) {
    BooleanQuery.Builder all = new BooleanQuery.Builder();
    words.forEach(word -> all.add(wordQuery(word), Occur.FILTER));
    return all.build();
  }

  /** The texts of which {@link #query} cannot tell. */
  public static Query unknown() {
    return new TermQuery(new Term(SHORTS, bytes("")));
  }

  /** As a phrase has them. */
  public static String withSingleSpaces(String text) {
    return BLANK.collapseFrom(text, ' ');
  }

  private static Query wordQuery(String word) {
    if (word.length() < 3) {
      return new TermQuery(new Term(SHORTS, bytes(word)));
    }
    PhraseQuery.Builder phrase = new PhraseQuery.Builder();
    int last = Math.min(word.length(), MOST_SOUGHT_CHARACTERS) - 3;
    for (int next = 0; next < last + 2; next += 2) {
      int at = Math.min(next, last);
      phrase.add(new Term(THREES, bytes(word.substring(at, at + 3))), at);
    }
    return phrase.build();
  }

  private static BytesRef bytes(String run) {
    long characters = run.chars().asLongStream().reduce(0, (a, b) -> a << Character.SIZE | b);
    return write(gram(characters, run.length()), new BytesRef(Long.BYTES));
  }

  /** Of the last few of the characters. */
  private static long gram(long characters, int length) {
    return (long) length << LENGTH_SHIFT | (characters & ~(-1L << (length * Character.SIZE)));
  }

  private static BytesRef write(long gram, BytesRef bytes) {
    BitUtil.VH_LE_LONG.set(bytes.bytes, 0, gram);
    bytes.length = Character.BYTES * (int) (gram >>> LENGTH_SHIFT);
    return bytes;
  }

  private static FieldType type(IndexOptions options) {
    FieldType type = new FieldType();
    type.setIndexOptions(options);
    type.setOmitNorms(true);
    type.freeze();
    return type;
  }

  /** Gathers the short runs as it goes. Lucene's own tokenizer cannot mix the two kinds. */
  private static final class Threes extends TokenStream {
    private final BytesTermAttribute term = addAttribute(BytesTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final BytesRef bytes = new BytesRef(Long.BYTES);
    private final LongSet counted = new LongOpenHashSet();
    private final Iterator<String> pieces;
    private final LongSet shorts;
    private String piece = "";
    private int at;
    private long latest;
    private int characters;

    Threes(Iterator<String> pieces, LongSet shorts) {
      this.pieces = pieces;
      this.shorts = shorts;
    }

    @Override
    public boolean incrementToken() {
      do {
        if (!readCharacter()) {
          return false;
        }
      } while (at < 3);
      if (characters > UNCOUNTED_CHARACTERS) {
        counted.add(gram(latest, 3));
      }
      term.setBytesRef(write(gram(latest, 3), bytes));
      step.setPositionIncrement(at == 3 ? 3 : 1);
      return true;
    }

    private boolean readCharacter() {
      while (at == piece.length()) {
        if (!pieces.hasNext()) {
          return false;
        }
        piece = withSingleSpaces(pieces.next());
        at = 0;
      }
      if (++characters > MOST_CHARACTERS || counted.size() + shorts.size() > MOST_GRAMS) {
        shorts.add(ANY);
        return false;
      }
      latest = latest << Character.SIZE | piece.charAt(at++);
      if (at == 1 || shorts.add(gram(latest, 2))) {
        shorts.add(gram(latest, 1));
      }
      return true;
    }
  }

  private static final class Shorts extends TokenStream {
    private final BytesTermAttribute term = addAttribute(BytesTermAttribute.class);
    private final BytesRef bytes = new BytesRef(Long.BYTES);
    private final LongSet shorts;
    private LongIterator rest;

    Shorts(LongSet shorts) {
      this.shorts = shorts;
      this.rest = shorts.iterator();
    }

    @Override
    public void reset() {
      rest = shorts.iterator();
    }

    @Override
    public boolean incrementToken() {
      if (!rest.hasNext()) {
        return false;
      }
      term.setBytesRef(write(rest.nextLong(), bytes));
      return true;
    }
  }
}
