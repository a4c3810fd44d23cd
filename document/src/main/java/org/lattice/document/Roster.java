package org.lattice.document;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who is in a conversation, and who has written in it. */
public interface Roster {
  String id();

  @Nullable Role role(String address);

  Map<String, Role> participants();

  /** The participants whose standing is not {@link Standing#PRESENT}. Not part of the content. */
  Map<String, Standing> absent();

  /** Whether no owner is present, so that another participant may become one. */
  boolean isOrphaned();

  /** The domains of all who have a delta in the history, servers included. */
  Set<String> authorDomains();

  /** The number of the writer's last applied delta, or 0. */
  long lastNumber(WriterId writer);

  /** The version of the writer's last applied delta, or 0 if that is not known. */
  long lastVersion(WriterId writer);

  /** The versions of the last deltas of the author's newest writers, up to {@code most}. */
  List<Integer> lastVersionsOf(String author, int most);
}
