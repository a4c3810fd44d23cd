package org.lattice.domain.gateway;

import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.proto.GatherProto.NewsBookmark;
import org.lattice.domain.shard.ShardKey;

/**
 * How far a client has been told of each shard's news, in a form that it can take to another node.
 * One that is forged gives it only more or less of its own news.
 */
record Bookmark(long wallMillis, RangeMap<Long, NewsMark> marks) {
  static final Range<Long> ALL_KEYS = Range.closedOpen(0L, ShardKey.END);

  private static final int MOST_BYTES = 16 << 10;

  /** Empty unless there is a mark for every key. */
  ByteString encode() {
    NewsBookmark.Builder bookmark = NewsBookmark.newBuilder().setTimeMs(wallMillis);
    long next = 0;
    for (var part : marks.asMapOfRanges().entrySet()) {
      NewsMark mark = part.getValue();
      if (part.getKey().lowerEndpoint() != next || mark.equals(NewsMark.UNKNOWN)) {
        return ByteString.EMPTY;
      }
      next = part.getKey().upperEndpoint();
      bookmark.addEnds(next).addEras(mark.era()).addIndexes(mark.index());
    }
    return next == ShardKey.END ? bookmark.build().toByteString() : ByteString.EMPTY;
  }

  /** Null if it is none. */
  static @Nullable Bookmark parse(ByteString bytes) {
    NewsBookmark bookmark;
    try {
      bookmark = NewsBookmark.parseFrom(bytes.size() > MOST_BYTES ? ByteString.EMPTY : bytes);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
    int count = bookmark.getEndsCount();
    if (bookmark.getErasCount() != count || bookmark.getIndexesCount() != count) {
      return null;
    }
    ImmutableRangeMap.Builder<Long, NewsMark> marks = ImmutableRangeMap.builder();
    long from = 0;
    for (int i = 0; i < count; i++) {
      long to = bookmark.getEnds(i);
      if (to <= from) {
        return null;
      }
      marks.put(
          Range.closedOpen(from, to), new NewsMark(bookmark.getEras(i), bookmark.getIndexes(i)));
      from = to;
    }
    return from == ShardKey.END ? new Bookmark(bookmark.getTimeMs(), marks.build()) : null;
  }
}
