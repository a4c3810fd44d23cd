package org.lattice.node.signon;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the provider says of a person: in the ID token, or else in its user info.
 *
 * @param failure why the user info could not be had, if it was asked for
 */
record Claims(ClaimsSet token, ClaimsSet info, @Nullable Exception failure) {
  static final String EMAIL = "email";
  static final String VERIFIED = "email_verified";

  /** Empty if neither has it. */
  String text(String name) {
    String own = token.getStringClaim(name);
    return Strings.nullToEmpty(Strings.isNullOrEmpty(own) ? info.getStringClaim(name) : own);
  }

  /** Some providers send the verdict as a string, and some not at all. */
  boolean isEmailUnverified() {
    String judged = info.getStringClaim(EMAIL);
    if (judged != null && !Ascii.equalsIgnoreCase(judged, text(EMAIL))) {
      // A provider that gives verdicts has then given none on the token's address.
      Object own = token.getClaim(VERIFIED);
      return own == null ? info.getClaim(VERIFIED) != null : isNo(own);
    }
    return Stream.of(token, info)
        .map(claims -> claims.getClaim(VERIFIED))
        .filter(Objects::nonNull)
        .anyMatch(Claims::isNo);
  }

  private static boolean isNo(Object verdict) {
    return !verdict.toString().matches("(?i)true|1");
  }
}
