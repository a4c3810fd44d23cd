package org.lattice.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.jspecify.annotations.Nullable;

/**
 * Argon2id password hashes in the PHC string format, at OWASP's cost. A call takes 19 MiB and tens
 * of milliseconds: keep it off the event loop, and bound how many run at once.
 */
public final class Passwords {
  private record Cost(int memoryKib, int passes, int lanes) {}

  private static final Cost COST = new Cost(19 * 1024, 2, 1);
  private static final int MAX_MEMORY_KIB = 64 * 1024;
  private static final int SALT_BYTES = 16;
  private static final int HASH_BYTES = 32;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2id\\$v=19\\$m=([1-9]\\d{1,5}),t=([1-9]),p=([1-8])"
              + "\\$([A-Za-z0-9+/]{22})\\$([A-Za-z0-9+/]{43})");

  /** Normalising takes time that is quadratic in such a run. No script needs more than 30. */
  private static final int MOST_MARKS_IN_A_ROW = 256;

  private Passwords() {}

  /** Whether it can be hashed. No other text is anyone's password. */
  public static boolean isUsable(String password) {
    int marks = 0;
    for (int at = 0; at < password.length(); at = password.offsetByCodePoints(at, 1)) {
      int type = Character.getType(password.codePointAt(at));
      boolean mark = type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
      marks = mark ? marks + 1 : 0;
      if (marks > MOST_MARKS_IN_A_ROW) {
        return false;
      }
    }
    return true;
  }

  public static String hash(String password) {
    if (!isUsable(password)) {
      throw new IllegalArgumentException("the password has too many combining marks in a row");
    }
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    Base64.Encoder base64 = Base64.getEncoder().withoutPadding();
    return "$argon2id$v=19$m=%s,t=%s,p=%s$%s$%s"
        .formatted(
            COST.memoryKib(),
            COST.passes(),
            COST.lanes(),
            base64.encodeToString(salt),
            base64.encodeToString(derive(password, salt, COST)));
  }

  /** A missing or malformed hash takes as long to fail, so timing does not reveal accounts. */
  public static boolean matches(String password, @Nullable String hash) {
    if (!isUsable(password)) {
      return false;
    }
    Matcher parts = FORMAT.matcher(hash == null ? "" : hash);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > MAX_MEMORY_KIB) {
      derive(password, new byte[SALT_BYTES], COST);
      return false;
    }
    var cost =
        new Cost(
            Integer.parseInt(parts.group(1)),
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3)));
    Base64.Decoder base64 = Base64.getDecoder();
    return MessageDigest.isEqual(
        derive(password, base64.decode(parts.group(4)), cost), base64.decode(parts.group(5)));
  }

  private static byte[] derive(String password, byte[] salt, Cost cost) {
    var generator = new Argon2BytesGenerator();
    generator.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withVersion(Argon2Parameters.ARGON2_VERSION_13)
            .withMemoryAsKB(cost.memoryKib())
            .withIterations(cost.passes())
            .withParallelism(cost.lanes())
            .withSalt(salt)
            .build());
    byte[] hash = new byte[HASH_BYTES];
    // Keyboards differ in whether they compose accents.
    generator.generateBytes(
        Normalizer.normalize(password, Normalizer.Form.NFC).getBytes(UTF_8), hash);
    return hash;
  }
}
