package org.lattice.trust.folder;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.lattice.trust.pki.Subject.Role;

/** The keys folders of a whole demo or benchmark federation, in which everyone trusts everyone. */
public final class FederationFolders {
  /** The relay's name, its folder, and the name of the TLS file that its shards share. */
  public static final String RELAY_NAME = "relay";

  private static final int NODES = 3;
  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");

  private FederationFolders() {}

  public static Path domain(Path dir, String domain) {
    return dir.resolve(domain);
  }

  public static Path relay(Path dir) {
    return dir.resolve(RELAY_NAME);
  }

  public static String nodeName(int index) {
    return "node" + index;
  }

  /**
   * Makes whatever is missing, so a second call keeps the keys and may add domains.
   *
   * @param hosts the names and addresses, besides loopback, at which clients reach any node
   */
  public static void generate(Path dir, List<String> domains, List<String> hosts)
      throws KeysException {
    generate(dir, domains, hosts, _ -> NODES, (_, _) -> true);
  }

  /** The same, given how many nodes each domain has, and whether one has another's root. */
  public static void generate(
      Path dir,
      List<String> domains,
      List<String> hosts,
      ToIntFunction<String> nodes,
      BiPredicate<String, String> trusts)
      throws KeysException {
    for (String domain : domains) {
      if (KeysFolder.checkDomain(domain).equals(RELAY_NAME)) {
        throw new KeysException("\"" + RELAY_NAME + "\" is the relay's name here");
      }
    }
    List<String> allHosts = Stream.concat(LOOPBACK.stream(), hosts.stream()).distinct().toList();
    List<String> names = Stream.concat(Stream.of(RELAY_NAME), domains.stream()).distinct().toList();
    List<TrustedRoot> roots = inParallel(names, name -> prepare(dir, name, allHosts, nodes));
    BiPredicate<String, String> lists =
        (name, other) ->
            !other.equals(name)
                && (name.equals(RELAY_NAME)
                    || other.equals(RELAY_NAME)
                    || trusts.test(name, other));
    inParallel(
        names,
        name ->
            new TrustEditor(new KeysFolder(dir.resolve(name)))
                .trustUnlisted(
                    roots.stream().filter(root -> lists.test(name, root.name())).toList()));
  }

  private static TrustedRoot prepare(
      Path dir, String name, List<String> hosts, ToIntFunction<String> nodes) throws KeysException {
    var folder = new KeysFolder(dir.resolve(name));
    boolean relay = name.equals(RELAY_NAME);
    InstantSource clock = InstantSource.system();
    Issuer issuer;
    if (folder.exists()) {
      issuer = Issuer.open(folder, folder.rootKeyFile(), clock);
    } else {
      String[] permitted = hosts.toArray(String[]::new);
      issuer =
          relay
              ? Issuer.createRoot(folder, name, clock, permitted)
              : Issuer.createDomain(folder, name, clock, permitted);
    }
    List<String> present = folder.tlsNames();
    for (int i = 0; i < (relay ? 1 : Math.max(NODES, nodes.applyAsInt(name))); i++) {
      String holder = relay ? RELAY_NAME : nodeName(i);
      if (!present.contains(holder)) {
        issuer.issueTls(relay ? Role.RELAY : Role.NODE, holder, hosts, Issuer.DEFAULT_LIFETIME);
      }
    }
    var kind = relay ? TrustedRoot.Kind.RELAY : TrustedRoot.Kind.DOMAIN;
    return new TrustedRoot(kind, name, issuer.root());
  }

  private interface Step<T> {
    T run(String name) throws KeysException;
  }

  private static <T> List<T> inParallel(List<String> names, Step<T> step) throws KeysException {
    try {
      return names.parallelStream()
          .map(
              name -> {
                try {
                  return step.run(name);
                } catch (KeysException e) {
                  throw new UncheckedIOException(e);
                }
              })
          .toList();
    } catch (UncheckedIOException e) {
      throw (KeysException) requireNonNull(e.getCause());
    }
  }
}
