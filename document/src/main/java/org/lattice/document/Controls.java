package org.lattice.document;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The attributes by which owners keep order, from {@linkplain Levels#SECOND rule level 2}: each
 * {@link Restriction}, a lock for each message that only owners may change, and a ban for each
 * person whom no {@link Group} admits. Their keys start with a character that the first level does
 * not allow, so nobody can have set one before.
 */
public final class Controls {
  static final char PREFIX = '!';

  private static final String ON = "1";
  private static final String LOCK = PREFIX + "lock.";
  private static final String BAN = PREFIX + "ban.";
  private static final Pattern LOCK_KEY = Pattern.compile(Pattern.quote(LOCK) + "[1-9][0-9]{0,15}");
  private static final Attributes TICK = Attributes.of("checked", ON);
  private static final Attributes UNTICK = Attributes.of("checked", "");

  private Controls() {}

  public static Op.SetAttribute lock(long message, boolean on) {
    return new Op.SetAttribute(LOCK + message, on ? ON : "");
  }

  public static Op.SetAttribute restrict(Restriction what, boolean on) {
    return new Op.SetAttribute(what.key(), on ? ON : "");
  }

  /** It does nothing while the person is listed. */
  public static Op.SetAttribute ban(String address, boolean on) {
    return new Op.SetAttribute(BAN + address, on ? ON : "");
  }

  /** The person whom an operation bans or lets back, if it does that. */
  public static @Nullable String bannedBy(Op op) {
    return op instanceof Op.SetAttribute set ? bannedBy(set.key()) : null;
  }

  /** The same for an attribute's key. */
  public static @Nullable String bannedBy(String key) {
    return key.startsWith(BAN) ? key.substring(BAN.length()) : null;
  }

  /** Whether an operation changes a participant or a ban, and so who may read what follows it. */
  public static boolean changesAccess(Op op) {
    return op instanceof Op.SetParticipant
        || op instanceof Op.RemoveParticipant
        || bannedBy(op) != null;
  }

  public static boolean isBanned(Document document, String address) {
    Attributes attributes = document.ownAttributes();
    return attributes.hasControls() && attributes.get(BAN + address) != null;
  }

  public static boolean isLocked(Document document, long message) {
    return isLocked(new StagedAttributes(document.ownAttributes()), message);
  }

  public static boolean restricts(Document document, Restriction what) {
    return restricts(new StagedAttributes(document.ownAttributes()), what);
  }

  /** Whether the address is no owner's, while owners keep this to themselves. */
  public static boolean bars(Document document, String address, Restriction what) {
    return restricts(document, what) && document.role(address) != Role.OWNER;
  }

  /** Whether an attribute's key is one of these, if it is valid. */
  public static boolean isKey(String key) {
    return !key.isEmpty() && key.charAt(0) == PREFIX;
  }

  static boolean isValid(String key, String value) {
    if (key.equals(Retention.KEY)) {
      return value.isEmpty() || Retention.days(value) > 0;
    }
    return (value.isEmpty() || value.equals(ON))
        && (LOCK_KEY.matcher(key).matches()
            || (key.startsWith(BAN) && Names.isAddress(key.substring(BAN.length())))
            || Arrays.stream(Restriction.values()).anyMatch(one -> one.key().equals(key)));
  }

  static boolean restricts(StagedAttributes attributes, Restriction what) {
    return attributes.hasControls() && attributes.has(what.key());
  }

  private static boolean isLocked(StagedAttributes attributes, long message) {
    return attributes.hasControls() && attributes.has(LOCK + message);
  }

  /** For an edit, or a deletion if that is null, by an editor or a contributor. */
  static void checkChange(
      StagedAttributes attributes,
      String author,
      Role role,
      MessageInfo message,
      Op.@Nullable Edit edit)
      throws Refusal {
    if (isLocked(attributes, message.id())) {
      throw forbidden("That message is locked, so only an owner may change it.");
    }
    if (role == Role.CONTRIBUTOR
        && !message.author().equals(author)
        && !(edit != null && edit.steps().stream().allMatch(Controls::isTick))) {
      throw forbidden("A contributor may change only their own messages.");
    }
  }

  private static boolean isTick(Step step) {
    return step instanceof Step.Format format
        && format.count() == 1
        && (format.attributes().equals(TICK) || format.attributes().equals(UNTICK));
  }

  /** For an editor or a contributor. Either may remove a plain attribute that is not set. */
  static void checkSetting(StagedAttributes attributes, Role role, Op.SetAttribute set)
      throws Refusal {
    String key = set.key();
    if (isKey(key)) {
      throw forbidden(
          "Only an owner may lock messages, ban people, set retention, or choose what only owners may do.");
    }
    if (set.value().isEmpty() && !attributes.has(key)) {
      return;
    }
    if (role == Role.CONTRIBUTOR) {
      throw forbidden("A contributor may not change the conversation's title or other attributes.");
    }
    if ((key.equals("title") && restricts(attributes, Restriction.TITLE))
        || (key.equals("summary") && restricts(attributes, Restriction.SUMMARY))) {
      throw forbidden("Only an owner may change the " + key + " here.");
    }
  }

  private static Refusal forbidden(String reason) {
    return new Refusal(Refusal.FORBIDDEN, reason);
  }
}
