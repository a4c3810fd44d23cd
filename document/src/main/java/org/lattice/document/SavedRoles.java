package org.lattice.document;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.proto.DocumentProto;

/**
 * The participants that a client's host has. A crowd is packed into one string, which takes a
 * quarter of a map's memory and gives the collector nothing to follow.
 */
final class SavedRoles {
  private static final int LEAST_PACKED = 1024;

  /** In order, each up to its place in {@link #ends}. */
  private final String packed;

  private final int[] ends;
  private final Role[] packedRoles;

  // These two override what is packed.
  private final Map<String, Role> others = new TreeMap<>();
  private final Set<String> removed = new HashSet<>(0);

  SavedRoles(List<DocumentProto.Participant> all) {
    int count = all.size() < LEAST_PACKED ? 0 : orderedPrefix(all);
    var addresses = new StringBuilder();
    ends = new int[count];
    packedRoles = new Role[count];
    for (int i = 0; i < all.size(); i++) {
      Role role = Ops.role(all.get(i).getRoleValue());
      if (i < count) {
        ends[i] = addresses.append(all.get(i).getAddress()).length();
        packedRoles[i] = role;
      } else {
        others.put(all.get(i).getAddress(), role);
      }
    }
    packed = addresses.toString();
  }

  private static int orderedPrefix(List<DocumentProto.Participant> all) {
    int count = 1;
    while (count < all.size()
        && all.get(count - 1).getAddress().compareTo(all.get(count).getAddress()) < 0) {
      count++;
    }
    return count;
  }

  @Nullable Role get(String address) {
    Role role = others.get(address);
    return role != null || removed.contains(address) ? role : findPacked(address);
  }

  void put(String address, Role role) {
    others.put(address, role);
  }

  void remove(String address) {
    others.remove(address);
    if (findPacked(address) != null) {
      removed.add(address);
    }
  }

  /** In order, and not to be changed. A crowd is unpacked at each call. */
  Map<String, Role> all() {
    if (ends.length == 0) {
      return others;
    }
    Map<String, Role> all = new TreeMap<>();
    for (int i = 0; i < ends.length; i++) {
      all.put(addressAt(i), packedRoles[i]);
    }
    removed.forEach(all::remove);
    all.putAll(others);
    return all;
  }

  private @Nullable Role findPacked(String address) {
    for (int from = 0, to = ends.length; from < to; ) {
      int middle = (from + to) >>> 1;
      int order = addressAt(middle).compareTo(address);
      if (order == 0) {
        return packedRoles[middle];
      } else if (order < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return null;
  }

  private String addressAt(int index) {
    return packed.substring(index == 0 ? 0 : ends[index - 1], ends[index]);
  }
}
