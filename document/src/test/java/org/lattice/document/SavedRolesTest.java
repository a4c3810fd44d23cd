package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.document.proto.DocumentProto.Participant;

class SavedRolesTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"0, true", "20, true", "2000, true", "2000, false"})
  void behavesAsAMapWhateverItsSizeAndOrder(int count, boolean ordered) {
    Map<String, Role> expected = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      expected.put(anyAddress(), Ops.role(anyRole()));
    }
    List<Participant> loaded = new ArrayList<>();
    for (String address : List.copyOf(expected.keySet())) {
      int role = anyRole();
      expected.put(address, Ops.role(role));
      loaded.add(Participant.newBuilder().setAddress(address).setRoleValue(role).build());
    }
    if (!ordered) {
      Collections.shuffle(loaded.subList(loaded.size() / 2, loaded.size()), random);
    }
    var roles = new SavedRoles(loaded);

    for (int i = 0; i < 5000; i++) {
      String address = anyAddress();
      assertThat(roles.get(address)).isEqualTo(expected.get(address));
      if (random.nextBoolean()) {
        roles.remove(address);
        expected.remove(address);
      } else {
        Role role = Ops.role(anyRole());
        roles.put(address, role);
        expected.put(address, role);
      }
    }

    assertThat(roles.all()).containsExactlyEntriesOf(expected);
  }

  private String anyAddress() {
    return "u" + random.nextInt(3000) + "@a.test";
  }

  private int anyRole() {
    return random.nextInt(1, 4);
  }
}
