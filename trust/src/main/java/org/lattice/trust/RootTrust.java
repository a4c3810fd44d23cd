package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.lattice.platform.LruMap;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Validity;

/** Judges signers by a fixed set of roots, and remembers its verdicts. Thread-safe. */
public final class RootTrust implements Trust {
  private static final int MAX_ADMITTED = 16_384;
  private static final int MAX_REFUSED = 256;

  private record Admitted(Signer signer, Validity validity) {}

  /** How long one set of roots vouches for a signer. */
  record Verdict(Roots roots, Validity validity) {}

  private final Roots roots;
  private final Map<ByteString, Admitted> admitted = cache(MAX_ADMITTED);

  /** Apart from the admitted, so that a flood of junk cannot push those out. */
  private final Map<ByteString, String> refused = cache(MAX_REFUSED);

  public RootTrust(Roots roots) {
    this.roots = roots;
  }

  @Override
  public Roots roots() {
    return roots;
  }

  @Override
  public Signer admit(ByteString info) throws UntrustedException {
    return judge(info).signer();
  }

  @Override
  public X509Certificate rootOf(Signer signer) throws UntrustedException {
    return judge(signer.info()).validity().root();
  }

  @Override
  public boolean vouches(Signer signer, long atMillis) {
    // Every frame and every segment asks, so the usual answer takes no lock and no look-up.
    Verdict verdict = signer.lastVerdict;
    if (verdict == null || !roots.isSame(verdict.roots())) {
      try {
        verdict = new Verdict(roots, judge(signer.info()).validity());
      } catch (UntrustedException e) {
        return false;
      }
      signer.lastVerdict = verdict;
    }
    return verdict.validity().lastsUntil(atMillis);
  }

  /** Judges now the signers that an earlier instance knew, so that live traffic need not wait. */
  public void warmFrom(RootTrust earlier) {
    List.copyOf(earlier.admitted.values()).forEach(known -> vouches(known.signer(), 0));
  }

  private Admitted judge(ByteString info) throws UntrustedException {
    Admitted known = admitted.get(info);
    if (known != null) {
      return known;
    }
    if (info.size() > Signer.MAX_INFO_BYTES) {
      throw new UntrustedException("bad signer info: it is too large");
    }
    String reason = refused.get(info);
    if (reason != null) {
      throw new UntrustedException(reason);
    }
    ByteString copy = ByteString.copyFrom(info.asReadOnlyByteBuffer()); // It may view a frame.
    try {
      Signer signer = Signer.parse(copy);
      known = new Admitted(signer, roots.check(signer.domain(), signer.chain()));
    } catch (UntrustedException | CertificateException e) {
      reason = String.valueOf(e.getMessage());
      refused.put(copy, reason);
      throw new UntrustedException(reason);
    }
    admitted.put(copy, known);
    return known;
  }

  private static <V> Map<ByteString, V> cache(int limit) {
    return Collections.synchronizedMap(new LruMap<>(limit));
  }
}
