package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of groups, from {@linkplain Levels#SECOND rule level 2}. A group is one participant
 * and never an owner. Only its own domain knows who its members are.
 */
public final class Group {
  /** Every account of its domain. */
  public static final String ALL = "_all";

  /** The same, but only those who join have the conversation in their inboxes. */
  public static final String OPEN = "_open";

  /** Begins the name of a group of a domain's directory. */
  public static final String NAMED = "_g.";

  private Group() {}

  public static String all(String domain) {
    return ALL + "@" + domain;
  }

  public static String open(String domain) {
    return OPEN + "@" + domain;
  }

  public static String named(String name, String domain) {
    String address = NAMED + name + "@" + domain;
    checkArgument(isAddress(address), "a group's name is spelt as an account's");
    return address;
  }

  public static boolean isAddress(String text) {
    if (isNamed(text)) {
      return Names.isAddress(text.substring(NAMED.length()));
    }
    return (text.startsWith(ALL + "@") || isOpen(text)) && Names.isDomain(Names.domainOf(text));
  }

  /** Whether a participant's address is a group's. */
  public static boolean is(String participant) {
    return participant.startsWith("_");
  }

  public static boolean isNamed(String participant) {
    return participant.startsWith(NAMED);
  }

  public static boolean isOpen(String participant) {
    return participant.startsWith(OPEN + "@");
  }

  /**
   * A person's own role if they are listed, and otherwise their groups' highest.
   *
   * @param named those of their domain's directory that they are in
   */
  public static @Nullable Role roleOf(Document document, String person, Collection<String> named) {
    Role own = document.role(person);
    if (own != null || Controls.isBanned(document, person)) {
      return own;
    }
    String domain = Names.domainOf(person);
    return Stream.concat(Stream.of(all(domain), open(domain)), named.stream())
        .flatMap(group -> Stream.ofNullable(document.role(group)))
        .max(Role::compareTo)
        .orElse(null);
  }
}
