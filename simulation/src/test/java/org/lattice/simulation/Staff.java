package org.lattice.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.Domain;
import org.lattice.domain.account.Resources;
import org.lattice.domain.admin.Groups;
import org.lattice.domain.admin.Provisioning;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.proto.PeopleProto.ResourceRow;

/** A domain's directory, and its operator who publishes the directory's groups. */
final class Staff {
  private final Federation federation;
  private final SimulatedDomain domain;
  private final Map<String, ResourceRow> groups = new HashMap<>();

  Staff(Federation federation, String domain) {
    this.federation = federation;
    this.domain = federation.domain(domain);
  }

  /** Gives the address of an account that the directory knows. */
  String hire(String name) {
    String address = name + "@" + domain.name();
    federation.account(address);
    var user = new Provisioning.User("Name of " + name, null, true);
    var _ =
        domain.call(root -> directory(root).putUser(draft("u-" + name, "userName", name), user));
    return address;
  }

  /** Gives its address. */
  String publish(String name, String... inviters) {
    boolean named = !name.startsWith("_");
    if (named && !groups.containsKey(name)) {
      var draft = draft("g-" + name, "displayName", name);
      groups.put(name, domain.call(root -> directory(root).putGroup(draft)).orElseThrow().row());
    }
    return domain.call(
        root -> new PublishedGroups(root).publish(name, named ? name : null, List.of(inviters)));
  }

  void set(String group, String address, boolean member) {
    var _ = domain.call(root -> change(root, group, address, member).thenApply(_ -> true));
  }

  CompletableFuture<Void> change(Domain root, String group, String address, boolean member) {
    String name = address.substring(0, address.indexOf('@'));
    return new Groups(root)
        .change(
            groups.getOrDefault(group, ResourceRow.getDefaultInstance()),
            member ? Map.of("u-" + name, name) : Map.of(),
            member ? List.of() : List.of("u-" + name));
  }

  private static Provisioning.Draft draft(String id, String attribute, String name) {
    ResourceRow row = ResourceRow.newBuilder().setId(id).build();
    return new Provisioning.Draft(null, row, new Resources.Term(attribute, name), List.of());
  }

  private static Provisioning directory(Domain root) {
    return new Provisioning(root, new Provisioning.Naming(true, null), _ -> Optional.empty());
  }
}
