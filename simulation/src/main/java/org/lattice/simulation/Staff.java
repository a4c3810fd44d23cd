package org.lattice.simulation;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.proto.PeopleProto.ResourceRow;
import org.lattice.domain.service.DomainAccess;

/** A domain's directory, and its operator who publishes the directory's groups. */
public final class Staff {
  private final Federation federation;
  private final SimulatedDomain domain;
  private final Set<String> groups = new HashSet<>();
  private long calls;

  public Staff(Federation federation, String domain) {
    this.federation = federation;
    this.domain = federation.domain(domain);
  }

  /** Gives the address of an account that the directory knows. */
  public String hire(String name) {
    String address = name + "@" + domain.name();
    federation.account(address);
    var user = new Provisioning.User("Name of " + name, null, true);
    var _ =
        domain.call(root -> directory(root).putUser(draft("u-" + name, "userName", name), user));
    return address;
  }

  /** Gives its address. */
  public String publish(String name, String... inviters) {
    boolean named = !name.startsWith("_");
    if (named && groups.add(name)) {
      var draft = draft("g-" + name, "displayName", name);
      var _ = domain.call(root -> directory(root).putGroup(draft)).orElseThrow();
    }
    return domain.call(
        root -> new PublishedGroups(root).publish(name, named ? name : null, List.of(inviters)));
  }

  void set(String group, String address, boolean member) {
    var _ = domain.call(root -> change(root, group, address, member).thenApply(_ -> true));
  }

  /** As a call of SCIM does, which first writes the group's own row again. */
  public CompletableFuture<Void> change(
      DomainAccess root, String group, String address, boolean member) {
    String name = address.substring(0, address.indexOf('@'));
    long stamp = ++calls;
    return root.read(
            services ->
                requireNonNull(Resources.GROUPS.find(services.ledger().store()::get, "g-" + group)))
        .thenCompose(
            old -> {
              ResourceRow next = old.toBuilder().setModifiedMs(stamp).build();
              var term = new Resources.Term("displayName", group);
              return directory(root).putGroup(new Provisioning.Draft(old, next, term, List.of()));
            })
        .thenCompose(
            made ->
                new Groups(root)
                    .change(
                        made.orElseThrow().row(),
                        member ? Map.of("u-" + name, name) : Map.of(),
                        member ? List.of() : List.of("u-" + name)));
  }

  private static Provisioning.Draft draft(String id, String attribute, String name) {
    ResourceRow row = ResourceRow.newBuilder().setId(id).build();
    return new Provisioning.Draft(null, row, new Resources.Term(attribute, name), List.of());
  }

  private static Provisioning directory(DomainAccess root) {
    return new Provisioning(root, new Provisioning.Naming(true, null), _ -> Optional.empty());
  }
}
