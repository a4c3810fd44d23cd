package org.lattice.domain.inbox;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Activity;
import org.lattice.document.Conversation;
import org.lattice.document.Role;

/**
 * A conversation as one account's inbox shows it.
 *
 * @param unread the messages with text that others typed after {@code readVersion}
 * @param participants the first few, by address
 * @param parent what a private reply answers
 */
public record Summary(
    String id,
    String title,
    String snippet,
    long version,
    long readVersion,
    int unread,
    long updatedMillis,
    Map<String, Role> participants,
    int participantCount,
    @Nullable String parent) {
  private static final int MOST_PARTICIPANTS = 50;

  /** Without a {@code match}, the snippet is the start of the message that was typed in last. */
  static Summary of(
      Conversation document,
      long updatedMillis,
      String address,
      long readVersion,
      @Nullable String match) {
    Activity activity = Activity.of(document, address, readVersion);
    String snippet = match;
    if (snippet == null) {
      long latest = activity.latest();
      snippet = latest == 0 ? "" : Snippets.at(document.text(latest, 0, 2 * Snippets.LENGTH), 0);
    }
    return new Summary(
        document.id(),
        document.attributes().getOrDefault("title", ""),
        snippet,
        document.version(),
        readVersion,
        activity.unread(),
        updatedMillis,
        ImmutableMap.copyOf(Iterables.limit(document.participants().entrySet(), MOST_PARTICIPANTS)),
        document.participants().size(),
        document.attributes().get("parent"));
  }
}
