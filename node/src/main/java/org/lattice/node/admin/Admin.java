package org.lattice.node.admin;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the admin API's requests and answers carry. */
public final class Admin {
  /** The most accounts, conversations or ranges in one request or page. */
  public static final int MAX_BATCH = 2000;

  /** In the audit log, since collectors cut long lines. */
  static final int ITEMS_A_LINE = 50;

  private Admin() {}

  /** False if the domain had been founded before. */
  public record Founded(boolean founded) {}

  /** An account to create or change. A token has the form {@code name.secret}. */
  public record NewAccount(String name, @Nullable String password, @Nullable String token) {}

  /**
   * The accounts of a posted list that got nothing from it, and those that did not get their token.
   */
  public record LeftAlone(
      List<String> stillDisabled,
      List<String> tokensStillEnded,
      @Nullable List<String> tokensNotAdded) {}

  /** An account without its secrets. {@code locked} is true or absent, and implies disabled. */
  public record Account(
      String name,
      boolean hasPassword,
      boolean disabled,
      @Nullable Boolean locked,
      @Nullable String displayName,
      @Nullable String issuer,
      @Nullable String subject,
      @Nullable Boolean exempt) {}

  /** Whom the provider may let into an account. Without a subject, nobody. */
  public record Link(String name, @Nullable String subject) {}

  /** What an account's person is called. Empty takes the display name away. */
  public record Name(String name, String displayName) {}

  /** The only time that a token is shown. */
  public record IssuedToken(String id, String token, @Nullable String hook) {}

  /** How much of a conversation a node holds: version 0 if nothing. */
  public record Head(String conversation, long version, ByteString hash) {}

  /** A conversation after the node has checked all of its history. */
  public record Checked(
      String conversation, long version, ByteString hash, ByteString contentHash) {}

  /** Asks for at most {@code limit} entries that follow a version. */
  public record Range(String conversation, long afterVersion, int limit) {}

  /** Consecutive encoded entries, the first of which made version {@code afterVersion + 1}. */
  public record History(String conversation, long afterVersion, List<ByteString> entries) {}

  /** Without a person or a conversation it is on everything, and may last for so many days. */
  public record Hold(
      @Nullable String person,
      @Nullable String conversation,
      @Nullable Integer days,
      String note,
      long timeMs) {}

  public record Group(
      String address, @Nullable String directoryGroup, List<String> inviters, String state) {}

  /** Without a conversation, it is for all that the domain hosts. */
  public record Retention(@Nullable String conversation, int days) {}
}
