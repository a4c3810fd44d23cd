package org.lattice.domain.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Locale;

/** The keys of {@link Keys#RESOURCE_BY}. */
public final class ResourceIndex {
  public static final String USERS = "u";
  public static final String GROUPS = "g";
  public static final String EXTERNAL_ID = "externalId";

  private static final int DIGEST_DIGITS = 32;

  private ResourceIndex() {}

  /** Of the rows of the resources of a kind whose attribute has this value, in any case. */
  public static byte[] prefix(String kind, String attribute, String value) {
    String digest = Hashing.sha256().hashString(value.toLowerCase(Locale.ROOT), UTF_8).toString();
    return Keys.RESOURCE_BY.of(kind, attribute, digest.substring(0, DIGEST_DIGITS));
  }
}
