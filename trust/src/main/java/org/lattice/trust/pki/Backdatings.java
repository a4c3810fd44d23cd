package org.lattice.trust.pki;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.math.BigInteger;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;

/**
 * From when each backdated revocation counts, and when it was made. Its root disowns all that is
 * dated between the two times, which it knows to have come. They are pairs of milliseconds, in an
 * extension of the list's entry. Earlier releases pass over it.
 */
public final class Backdatings {
  private static final String OID = "2.25.96407125830416278351904672215830947161";

  private Backdatings() {}

  /** By serial number. */
  public static Map<BigInteger, RangeSet<Instant>> in(X509CRL list) {
    Map<BigInteger, RangeSet<Instant>> all = new TreeMap<>();
    Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
    if (entries != null) {
      for (X509CRLEntry entry : entries) {
        RangeSet<Instant> spans = of(entry);
        if (!spans.isEmpty()) {
          all.put(entry.getSerialNumber(), spans);
        }
      }
    }
    return all;
  }

  /** The span of one revocation. It starts at a whole second, as the entry's date does. */
  public static RangeSet<Instant> span(Instant since, Instant made) {
    return ImmutableRangeSet.of(
        Range.closed(since.truncatedTo(ChronoUnit.SECONDS), made.truncatedTo(ChronoUnit.MILLIS)));
  }

  public static RangeSet<Instant> union(RangeSet<Instant> one, RangeSet<Instant> other) {
    return ImmutableRangeSet.copyOf(one).union(other);
  }

  static boolean spans(X509CRL list, BigInteger serial, Instant time) {
    X509CRLEntry entry = list.getRevokedCertificate(serial);
    return entry != null && of(entry).contains(time);
  }

  static Extension extension(RangeSet<Instant> spans) throws IOException {
    ASN1Encodable[] times =
        spans.asRanges().stream()
            .flatMap(span -> Stream.of(span.lowerEndpoint(), span.upperEndpoint()))
            .map(time -> new ASN1Integer(time.toEpochMilli()))
            .toArray(ASN1Encodable[]::new);
    return new Extension(new ASN1ObjectIdentifier(OID), false, new DERSequence(times).getEncoded());
  }

  private static RangeSet<Instant> of(X509CRLEntry entry) {
    List<Instant> times = times(entry);
    RangeSet<Instant> spans = TreeRangeSet.create();
    // A lone end belongs to the entry's own date.
    for (int end = times.size() - 1; end >= 0; end -= 2) {
      Instant from = end == 0 ? entry.getRevocationDate().toInstant() : times.get(end - 1);
      if (!from.isAfter(times.get(end))) {
        spans.add(Range.closed(from, times.get(end)));
      }
    }
    return spans;
  }

  /** Another domain's root may have signed anything. */
  private static List<Instant> times(X509CRLEntry entry) {
    byte[] value = entry.getExtensionValue(OID);
    if (value == null) {
      return List.of();
    }
    try {
      ASN1Encodable parsed = JcaX509ExtensionUtils.parseExtensionValue(value);
      return (parsed instanceof ASN1Sequence all ? Stream.of(all.toArray()) : Stream.of(parsed))
          .filter(ASN1Integer.class::isInstance)
          .map(millis -> Instant.ofEpochMilli(((ASN1Integer) millis).getValue().longValue()))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}
