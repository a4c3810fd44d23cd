package org.lattice.trust.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;
import java.security.Security;
import org.bouncycastle.jce.provider.BouncyCastleProvider;

/**
 * Who does the work on the path of a keystroke: Corretto's native library on Linux x86-64, for
 * which it is built, and the fastest portable code elsewhere. None is installed JVM-wide.
 */
final class Providers {
  private static final Provider CORRETTO = AmazonCorrettoCryptoProvider.INSTANCE;
  private static final boolean NATIVE =
      AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null;

  static final Provider ED25519 = NATIVE ? CORRETTO : Portable.ed25519();
  static final Provider AES_GCM = NATIVE ? CORRETTO : Security.getProvider("SunJCE");

  private Providers() {}

  /** A class of its own: the first mention of BouncyCastle makes the JVM verify its large jar. */
  private static final class Portable {
    static Provider ed25519() {
      return new BouncyCastleProvider();
    }
  }
}
