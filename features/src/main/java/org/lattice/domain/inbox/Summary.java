package org.lattice.domain.inbox;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Activity;
import org.lattice.document.Conversation;
import org.lattice.document.Role;
import org.lattice.document.Standing;

/**
 * A conversation as one account's inbox shows it.
 *
 * @param unread the messages with text that others typed after {@code readVersion}
 * @param invited whether the account is listed, and has neither read it nor written in it
 * @param newGuest as {@code invited}, but leaving, as in dismissing an invitation, is not writing
 * @param match the message that a search found
 * @param participants the first few, by address
 * @param absent those of them behind whom the history says that there is nobody
 * @param parent what a private reply answers
 */
public record Summary(
    String id,
    String title,
    String snippet,
    long version,
    long readVersion,
    int unread,
    boolean invited,
    boolean newGuest,
    @Nullable Long match,
    long updatedMillis,
    Map<String, Role> participants,
    Map<String, Standing> absent,
    int participantCount,
    @Nullable String parent,
    Attention attention) {
  private static final int MOST_PARTICIPANTS = 50;

  /** Without a {@code match}, the snippet is the start of the message that was typed in last. */
  static Summary of(
      Conversation document,
      long updatedMillis,
      String address,
      long readVersion,
      boolean newGuest,
      Search.@Nullable Match match,
      @Nullable String parent,
      Attention attention) {
    Activity activity = Activity.of(document, address, readVersion);
    String snippet = match == null ? null : match.snippet();
    if (snippet == null) {
      long latest = activity.latest();
      snippet = latest == 0 ? "" : Snippets.start(document, latest);
    }
    Map<String, Role> first =
        ImmutableMap.copyOf(Iterables.limit(document.participants().entrySet(), MOST_PARTICIPANTS));
    Map<String, Standing> absent = document.absent();
    boolean isListed = document.role(address) != null;
    return new Summary(
        document.id(),
        document.attributes().getOrDefault("title", ""),
        snippet,
        document.version(),
        readVersion,
        activity.unread(),
        isListed && readVersion == 0 && !document.authors().contains(address),
        isListed && newGuest,
        match == null ? null : match.message(),
        updatedMillis,
        first,
        Maps.toMap(
            Sets.filter(first.keySet(), absent::containsKey),
            one -> requireNonNull(absent.get(one))),
        document.participants().size(),
        parent,
        attention);
  }

  Summary withoutParent() {
    return new Summary(
        id,
        title,
        snippet,
        version,
        readVersion,
        unread,
        invited,
        newGuest,
        match,
        updatedMillis,
        participants,
        absent,
        participantCount,
        null,
        attention);
  }

  boolean isUnread() {
    return attention.markedUnread()
        || attention.mention() != null
        || (!attention.muted() && (unread > 0 || newGuest || attention.addedAgain()));
  }
}
