package org.lattice.trust.testing;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.Keyring;
import org.lattice.trust.OwnKey;
import org.lattice.trust.RootTrust;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.pki.Authority.Holder;
import org.lattice.trust.pki.Authority.Terms;
import org.lattice.trust.pki.Backdatings;
import org.lattice.trust.pki.KeyPairs;
import org.lattice.trust.pki.Roots;
import org.lattice.trust.pki.Serials;
import org.lattice.trust.pki.Subject;

/**
 * Domains that trust each other unless told otherwise, with real certificates, in memory. The same
 * seed and calls give the same bytes: roots here are Ed25519, whose signatures need no randomness.
 * Keys are valid from 1970 on unless a test says otherwise. For one thread.
 */
public final class TestFederation {
  private static final Instant FAR_FUTURE = Instant.parse("9999-01-01T00:00:00Z");

  private final long seed;
  private final long issuedMillis;
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<Roots.Issued, Long> revokedMillis = new HashMap<>();
  private final List<X509CRL> lists = new ArrayList<>();
  private LongSupplier clock = () -> 0;
  private RootTrust trust = new RootTrust(new Roots(ImmutableSetMultimap.of(), Map.of()));

  public TestFederation(long seed) {
    this(seed, 0);
  }

  /** All its keys say that they were issued at this time. */
  public TestFederation(long seed, long issuedMillis) {
    this.seed = seed;
    this.issuedMillis = issuedMillis;
  }

  /** The domain's keyring, which follows later changes. A new domain joins the federation. */
  public Keyring keyring(String domain) {
    return member(domain);
  }

  /** Gives the domain a new key. Its earlier keys stay valid. */
  public Signer rotate(String domain) {
    return member(domain).addKey(FAR_FUTURE);
  }

  /** Moves the domain to a new key that expires at that time, rounded down to a second. */
  public Signer expire(String domain, long atMillis) {
    return member(domain).addKey(Instant.ofEpochMilli(atMillis));
  }

  /** Every domain learns of it at once. The owner uses the key until {@link #rotate}. */
  public void revoke(Signer signer, long fromMillis) {
    X509Certificate root = member(signer.domain()).rootCertificate();
    revokedMillis.put(new Roots.Issued(root, signer.certificate().getSerialNumber()), fromMillis);
    refreshTrust();
  }

  /** The same, as {@code keys revoke --since} does it at a later time. */
  public void revoke(Signer signer, long fromMillis, long madeMillis) {
    BigInteger serial = signer.certificate().getSerialNumber();
    Instant made = Instant.ofEpochMilli(madeMillis);
    Map<BigInteger, Instant> since = Map.of(serial, Instant.ofEpochMilli(fromMillis));
    Authority authority = member(signer.domain()).authority;
    var spans = Map.of(serial, Backdatings.span(Instant.ofEpochMilli(fromMillis), made));
    lists.add(authority.revocationList(since, spans, Set.of(), made));
    revoke(signer, fromMillis);
  }

  /** Only {@code by} learns of it. */
  public void revokeOnlyAt(String by, Signer signer, long fromMillis) {
    X509Certificate root = member(signer.domain()).rootCertificate();
    member(by)
        .imported
        .put(new Roots.Issued(root, signer.certificate().getSerialNumber()), fromMillis);
    member(by).derivedFrom = null;
  }

  /** The domain's root owns to these leaves, and every domain learns of it at once. */
  public void acknowledge(String domain, Set<ByteString> leaves) {
    lists.add(member(domain).authority.revocationList(Map.of(), Map.of(), leaves, Instant.EPOCH));
    refreshTrust();
  }

  /** Blocks are dated by it, in milliseconds. */
  public void setClock(LongSupplier millis) {
    clock = millis;
  }

  public void block(String by, String domain) {
    member(by).blocked.put(domain, clock.getAsLong());
    member(by).setBlocking();
  }

  public void unblock(String by, String domain) {
    member(by).blocked.remove(domain);
    member(by).setBlocking();
  }

  /** As a directory that every domain follows. */
  public void retire(String domain) {
    for (Member member : members.values()) {
      if (!member.domain.equals(domain)) {
        member.retired.add(domain);
        member.setBlocking();
      }
    }
  }

  /** Until {@link #readDirectory}, it knows no other domain, as on new machines. */
  public void forgetDirectory(String domain) {
    member(domain).setComplete(false);
  }

  public void readDirectory(String domain) {
    member(domain).setComplete(true);
  }

  /** From now on {@code by} is without a root for the domain, as if it never had one. */
  public void lackRoot(String by, String domain) {
    member(by).setRoots(domain, List.of());
  }

  /** As {@code lattice trust remove}. */
  public void removeRoot(String by, String domain) {
    member(by).removed.add(member(domain).rootCertificate().getPublicKey());
    lackRoot(by, domain);
  }

  /** From now on {@code by} has the domain's real root, and no other. */
  public void addRoot(String by, String domain) {
    member(by).setRoots(domain, List.of(member(domain).rootCertificate()));
  }

  /** From now on {@code by} has only the root of {@link #untrusted} for the domain. */
  public void addOtherRoot(String by, String domain) {
    member(by)
        .setRoots(domain, List.of(authority(domain, "untrusted " + domain).root().certificate()));
  }

  /** A keyring that claims one domain, certified by the root that is trusted for another. */
  public Keyring impostor(String claimed, String certifiedBy) {
    return new Member(claimed, member(certifiedBy).authority, "impostor of " + claimed);
  }

  /** A keyring that claims the domain under a root that nobody trusts. */
  public Keyring untrusted(String claimed) {
    String label = "untrusted " + claimed;
    return new Member(claimed, authority(claimed, label), label);
  }

  private Member member(String domain) {
    Member member = members.get(domain);
    if (member == null) {
      member = new Member(domain, authority(domain, domain), domain);
      members.put(domain, member);
      refreshTrust();
    }
    return member;
  }

  private void refreshTrust() {
    var roots = ImmutableSetMultimap.<String, X509Certificate>builder();
    members.forEach((domain, member) -> roots.put(domain, member.rootCertificate()));
    trust =
        new RootTrust(
            new Roots(roots.build(), Map.copyOf(revokedMillis), Set.of(), List.copyOf(lists)));
  }

  private Authority authority(String domain, String label) {
    var terms = new Terms(BigInteger.ONE, Instant.EPOCH, FAR_FUTURE);
    return Authority.create(domain, keyPair("root " + label), terms);
  }

  private KeyPair keyPair(String label) {
    return KeyPairs.ed25519(Hashes.derive(Longs.toByteArray(seed), new byte[1], label));
  }

  private final class Member implements Keyring {
    private final String domain;
    private final Authority authority;
    private final String label;
    private final List<OwnKey> keys = new ArrayList<>();
    private final Map<String, Long> blocked = new HashMap<>();
    private final Map<String, List<X509Certificate>> exceptions = new TreeMap<>();
    private final Map<Roots.Issued, Long> imported = new HashMap<>();
    private final Set<PublicKey> removed = new HashSet<>();
    private final Set<String> retired = new HashSet<>();
    private boolean blocking;
    private boolean complete = true;
    private @Nullable RootTrust derivedFrom;
    private RootTrust derived = trust;

    Member(String domain, Authority authority, String label) {
      this.domain = domain;
      this.authority = authority;
      this.label = label;
      addKey(FAR_FUTURE);
    }

    void setRoots(String other, List<X509Certificate> roots) {
      exceptions.put(other, roots);
      derivedFrom = null;
    }

    void setComplete(boolean now) {
      complete = now;
      derivedFrom = null;
    }

    /** As in a keys folder, a change of blocks gives another instance of the roots. */
    void setBlocking() {
      blocking = true;
      derivedFrom = null;
    }

    /** Members without exceptions share one instance, and so its verdicts. */
    private RootTrust trust() {
      if (exceptions.isEmpty() && imported.isEmpty() && !blocking && complete) {
        return trust;
      }
      if (!trust.equals(derivedFrom)) {
        var roots = LinkedHashMultimap.create(trust.roots().byDomain());
        exceptions.forEach(roots::replaceValues);
        roots.keySet().removeIf(name -> !complete && !name.equals(domain));
        Map<Roots.Issued, Long> revoked = new HashMap<>(revokedMillis);
        revoked.putAll(imported);
        derivedFrom = trust;
        derived =
            new RootTrust(
                new Roots(
                    ImmutableSetMultimap.copyOf(roots),
                    revoked,
                    Set.copyOf(removed),
                    List.copyOf(lists)));
      }
      return derived;
    }

    X509Certificate rootCertificate() {
      return authority.root().certificate();
    }

    Signer addKey(Instant notAfter) {
      int serial = keys.size() + 2; // The root is number 1.
      var holder = new Holder(new Subject(Subject.Role.SIGNER, domain), "signer", List.of());
      var terms =
          new Terms(Serials.of(issuedMillis, BigInteger.valueOf(serial)), Instant.EPOCH, notAfter);
      try {
        keys.add(new OwnKey(authority.issue(holder, keyPair(serial + " " + label), terms)));
      } catch (GeneralSecurityException e) {
        throw new IllegalArgumentException("cannot make a key for " + domain, e);
      }
      return own();
    }

    @Override
    public OwnKey currentKey() {
      return keys.getLast();
    }

    @Override
    public List<OwnKey> keys() {
      return List.copyOf(keys);
    }

    @Override
    public boolean blocked(String other) {
      return blocked.containsKey(other) || retired.contains(other);
    }

    @Override
    public boolean blockedByOperator(String other) {
      return blocked.containsKey(other);
    }

    @Override
    public long blockedByMillis(String other) {
      return blocked.getOrDefault(other, Long.MAX_VALUE);
    }

    @Override
    public boolean isComplete() {
      return complete;
    }

    @Override
    public String digest() {
      return ""; // A domain's nodes all have this one instance.
    }

    @Override
    public Roots roots() {
      return trust().roots();
    }

    @Override
    public Signer admit(ByteString info) throws UntrustedException {
      return trust().admit(info);
    }

    @Override
    public X509Certificate rootOf(Signer signer) throws UntrustedException {
      return trust().rootOf(signer);
    }

    @Override
    public boolean vouches(Signer signer, long atMillis) {
      return trust().vouches(signer, atMillis);
    }
  }
}
