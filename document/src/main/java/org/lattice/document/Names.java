package org.lattice.document;

/** The syntax of domains, addresses and conversation ids. All three are ASCII. */
public final class Names {
  private static final int MAX_DOMAIN_LENGTH = 253;
  private static final int MAX_LABEL_LENGTH = 63;
  private static final int MAX_USER_LENGTH = 64;
  private static final int MAX_CONVERSATION_LENGTH = 128;

  /** No account's name can start so. */
  private static final String SERVER = "_server@";

  private Names() {}

  /** Whether this is a lower-case DNS name, such as {@code example.org}. */
  public static boolean isDomain(String text) {
    return isDomain(text, 0, text.length());
  }

  private static boolean isDomain(String text, int start, int end) {
    int labelStart = start;
    for (int i = start; i <= end; i++) {
      char c = i == end ? '.' : text.charAt(i);
      if (c == '.') {
        if (i == labelStart || i - labelStart > MAX_LABEL_LENGTH || text.charAt(i - 1) == '-') {
          return false;
        }
        labelStart = i + 1;
      } else if (!isLowerOrDigit(c) && (c != '-' || i == labelStart)) {
        return false;
      }
    }
    return end - start <= MAX_DOMAIN_LENGTH;
  }

  /** Whether this is {@code name@domain}, the name being {@code [a-z0-9][a-z0-9._+-]*}. */
  public static boolean isAddress(String text) {
    int at = text.indexOf('@');
    if (at < 1 || at > MAX_USER_LENGTH || !isLowerOrDigit(text.charAt(0))) {
      return false;
    }
    for (int i = 1; i < at; i++) {
      char c = text.charAt(i);
      if (!isLowerOrDigit(c) && c != '+' && !isSeparator(c)) {
        return false;
      }
    }
    return isDomain(text, at + 1, text.length());
  }

  /**
   * Whether this is {@code host/name}, the name being {@code [A-Za-z0-9._-]+} with no dot first.
   */
  public static boolean isConversation(String text) {
    int slash = text.indexOf('/');
    return slash > 0
        && isDomain(text, 0, slash)
        && isWord(text, slash + 1, MAX_CONVERSATION_LENGTH)
        && text.charAt(slash + 1) != '.';
  }

  /** The author of what a domain itself states in a history. It is never a participant. */
  public static String serverOf(String domain) {
    return SERVER + domain;
  }

  public static boolean isServer(String author) {
    return author.startsWith(SERVER) && isDomain(author, SERVER.length(), author.length());
  }

  /** The domain of a valid address. */
  public static String domainOf(String address) {
    return address.substring(address.indexOf('@') + 1);
  }

  /** Whether a valid address is of this domain. */
  public static boolean isAt(String address, String domain) {
    int at = address.length() - domain.length() - 1;
    return at >= 0 && address.charAt(at) == '@' && address.endsWith(domain);
  }

  /** The domain that hosts a valid conversation id. */
  public static String hostOf(String conversation) {
    return conversation.substring(0, conversation.indexOf('/'));
  }

  /** Whether a valid conversation id is of this host. */
  public static boolean isHostedBy(String conversation, String host) {
    return conversation.startsWith(host) && conversation.startsWith("/", host.length());
  }

  /** Whether the text from {@code start} is 1 to {@code maxLength} of {@code [A-Za-z0-9._-]}. */
  static boolean isWord(String text, int start, int maxLength) {
    if (text.length() == start || text.length() - start > maxLength) {
      return false;
    }
    for (int i = start; i < text.length(); i++) {
      char c = text.charAt(i);
      if (!isLowerOrDigit(c) && !(c >= 'A' && c <= 'Z') && !isSeparator(c)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isLowerOrDigit(char c) {
    return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9');
  }

  private static boolean isSeparator(char c) {
    return c == '.' || c == '_' || c == '-';
  }
}
