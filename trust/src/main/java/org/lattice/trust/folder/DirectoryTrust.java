package org.lattice.trust.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.lattice.trust.pki.Authority;
import org.lattice.trust.proto.DirectoryProto.Directory;
import org.lattice.trust.proto.DirectoryProto.Joined;
import org.lattice.trust.proto.DirectoryProto.MemberRoot;

/**
 * What a federation's directory adds to a keys folder, once the operator's own word has had its
 * say.
 *
 * @param trusted the roots that count, beyond those in {@code trusted.pem}
 * @param waiting new roots of known names, which need the operator's consent
 * @param passedOver as those, but retired, so that only their history may need it
 * @param retired the domains whose history verifies, and with which there is no traffic
 * @param replaced the roots of which the same holds, although their name is heard under another
 * @param lists the revocation lists of others
 * @param own what it says of the folder's own root, which changes nothing here
 */
public record DirectoryTrust(
    List<TrustedRoot> trusted,
    List<TrustedRoot> waiting,
    List<TrustedRoot> passedOver,
    Set<String> retired,
    List<TrustedRoot> replaced,
    List<ByteString> lists,
    Own own) {

  /** Whether the other members can be expected to hear this one. */
  public enum Own {
    LISTED,
    /** The name has never been listed. */
    UNLISTED,
    /** The name is retired, or is listed only with other roots. */
    DROPPED
  }

  public static DirectoryTrust of(KeysFolder folder) throws KeysException {
    var files = new JoinedDirectory(folder);
    Joined joined = files.joined().orElse(null);
    if (joined == null) {
      return new DirectoryTrust(
          List.of(), List.of(), List.of(), Set.of(), List.of(), List.of(), Own.UNLISTED);
    }
    Directory known = files.known(joined);
    String ownName = folder.domain();
    var trust =
        new DirectoryTrust(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new TreeSet<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            own(known, ownName, Directories.der(folder.root())));
    List<TrustedRoot> operators = folder.listed();
    for (Collection<MemberRoot> roots :
        Multimaps.index(known.getRootsList(), root -> Map.entry(root.getName(), root.getRelay()))
            .asMap()
            .values()) {
      if (!roots.iterator().next().getName().equals(ownName)) {
        trust.judge(roots, operators, joined);
      }
    }
    for (ByteString list : known.getRevocationListsList()) {
      if (!Authority.isOf(ownName, Directories.revocationList(list).getIssuerX500Principal())) {
        trust.lists.add(list);
      }
    }
    return trust;
  }

  /** Whether there is no traffic under this root of a domain. */
  public boolean retires(String domain, X509Certificate root) {
    return retired.contains(domain)
        || replaced.stream()
            .anyMatch(one -> one.name().equals(domain) && one.certificate().equals(root));
  }

  public List<TrustedRoot> unaccepted() {
    return Stream.concat(waiting.stream(), passedOver.stream()).toList();
  }

  /**
   * Of what has an effect, so that nodes agree whichever files they came by. Empty for none. It is
   * as in release 0.4.0, for which a replaced root counts like any other.
   */
  byte[] digest() {
    Stream<String> parts =
        Streams.concat(
            trusted.stream().map(TrustedRoot::toPem),
            retired.stream(),
            replaced.stream().filter(TrustedRoot::isRelay).map(TrustedRoot::toPem),
            lists.stream().map(list -> Hashing.sha256().hashBytes(list.toByteArray()).toString()));
    return parts.sorted().collect(joining("\n")).getBytes(UTF_8);
  }

  /** What {@link #digest} leaves out. */
  String replacedRoots() {
    return replaced.stream().map(TrustedRoot::toPem).sorted().collect(joining("\n"));
  }

  private static Own own(Directory known, String name, ByteString root) {
    var named = known.getRootsList().stream().filter(each -> each.getName().equals(name)).toList();
    if (named.isEmpty()) {
      return Own.UNLISTED;
    }
    return named.stream().anyMatch(each -> !each.getRetired() && each.getRoot().equals(root))
        ? Own.LISTED
        : Own.DROPPED;
  }

  /** Decides the roots of one domain or relay. */
  private void judge(Collection<MemberRoot> members, List<TrustedRoot> operators, Joined joined)
      throws KeysException {
    Map<TrustedRoot, MemberRoot> listed = new LinkedHashMap<>();
    for (MemberRoot member : members) {
      listed.put(Directories.root(member), member);
    }
    TrustedRoot first = listed.keySet().iterator().next();
    List<TrustedRoot> word = operators.stream().filter(first::isForSameAs).toList();
    List<TrustedRoot> added = word.stream().filter(TrustedRoot::isTrusted).toList();
    listed.keySet().removeIf(root -> word.stream().anyMatch(root::hasKeyOf));

    List<TrustedRoot> counting = new ArrayList<>(added);
    List<TrustedRoot> live = new ArrayList<>(added);
    boolean following = !joined.getUrl().isEmpty();
    for (int before = -1; before != counting.size(); ) {
      before = counting.size();
      for (var each : List.copyOf(listed.entrySet())) {
        MemberRoot member = each.getValue();
        if ((word.isEmpty() && each.getKey().equals(first))
            || joined.getAcceptedList().contains(Directories.bare(member))
            || counting.stream().anyMatch(old -> Directories.endorses(old.certificate(), member))) {
          counting.add(each.getKey());
          listed.remove(each.getKey());
          if (following && !member.getRetired()) {
            live.add(each.getKey());
          }
        }
      }
    }

    boolean heard = !live.isEmpty();
    for (TrustedRoot root : counting.subList(added.size(), counting.size())) {
      // A root that was renewed has several certificates, and one key.
      boolean isLive = live.stream().anyMatch(root::hasKeyOf);
      // No history needs a relay's root.
      if (isLive || !first.isRelay()) {
        trusted.add(root);
      }
      if (!isLive && heard) {
        replaced.add(root);
      }
    }
    if (!heard && !first.isRelay() && !counting.isEmpty()) {
      retired.add(first.name());
    }
    listed.forEach(
        (root, member) -> {
          // The first would count but for the operator's word, and may have until now.
          boolean asks = following && (!member.getRetired() || root.equals(first));
          (asks ? waiting : passedOver).add(root);
        });
  }
}
