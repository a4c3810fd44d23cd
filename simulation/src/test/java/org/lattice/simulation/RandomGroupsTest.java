package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.inbox.InboxPage;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;

/**
 * Groups, members, bans and roles change at random in two domains that split and lose nodes. After
 * each change, every person must read, write and find exactly what a plain model says. More seeds
 * run with {@code -Dgroups.seeds=FIRST,COUNT}.
 */
@ParameterizedClass
@MethodSource("seeds")
class RandomGroupsTest {
  private static final List<String> DOMAINS = List.of("a.test", "b.test");
  private static final List<String> NAMED = List.of("red", "blue");
  private static final int STEPS = 30;

  private final Map<String, Staff> staff = new HashMap<>();
  private final List<String> people = new ArrayList<>();
  private final List<String> groups = new ArrayList<>();
  private final Map<String, User> users = new HashMap<>();
  private final List<Pad> pads = new ArrayList<>();

  /** By person, the groups of the directory that they are in. */
  private final Map<String, Set<String>> memberships = new HashMap<>();

  private final Federation federation;
  private final SplittableRandom random;
  private int words;

  /** One conversation, as the model has it and as its people do. */
  private final class Pad {
    final OpenConversation owners;
    final Map<String, Role> roles = new HashMap<>();
    final Set<String> banned = new HashSet<>();
    final Map<String, OpenConversation> open = new HashMap<>();

    Pad(String name) {
      owners = federation.user("owner@a.test").create(name, ">", List.of());
    }

    @Nullable Role roleOf(String person) {
      if (roles.containsKey(person) || banned.contains(person)) {
        return roles.get(person);
      }
      return Stream.concat(
              Stream.of(Group.all(Names.domainOf(person))), membershipsOf(person).stream())
          .filter(roles::containsKey)
          .map(roles::get)
          .max(Role::compareTo)
          .orElse(null);
    }

    void save(Consumer<Editor> change) {
      owners.edit(change);
      federation.await("it is saved", ofSeconds(60), () -> owners.saveState() == SaveState.SAVED);
    }
  }

  RandomGroupsTest(long seed) {
    federation = Federation.of(seed, Federation.Options.PRODUCTION, DOMAINS);
    random = new SplittableRandom(seed);
  }

  static LongStream seeds() {
    String[] range = System.getProperty("groups.seeds", "1,2").split(",", -1);
    return LongStream.range(0, Long.parseLong(range[1])).map(i -> Long.parseLong(range[0]) + i);
  }

  @Test
  void everyoneHasExactlyTheAccessThatTheModelGives() {
    for (String domain : DOMAINS) {
      Staff its = new Staff(federation, domain);
      staff.put(domain, its);
      Stream.of("ann", "bob").map(its::hire).forEach(people::add);
      Stream.concat(Stream.of(Group.ALL), NAMED.stream())
          .forEach(name -> groups.add(its.publish(name, "a.test")));
    }
    people.forEach(person -> users.put(person, federation.user(person)));
    Stream.of("one", "two", "three").map(Pad::new).forEach(pads::add);
    federation.runFor(ofSeconds(2));

    for (int step = 0; step < STEPS; step++) {
      change();
      String word = " w" + words++ + ".";
      pads.forEach(pad -> pad.save(editor -> editor.insert(User.FIRST_MESSAGE, 0, word)));
      federation.runFor(ofSeconds(2));
      people.forEach(person -> check(person, word));
      disturb(step);
    }
  }

  private void change() {
    Pad pad = pick(pads);
    String person = pick(people);
    String whom = random.nextInt(4) == 0 ? person : pick(groups);
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> {
        String name = pick(NAMED);
        String group = Group.named(name, Names.domainOf(person));
        boolean joins = membershipsOf(person).add(group) || !membershipsOf(person).remove(group);
        requireNonNull(staff.get(Names.domainOf(person))).set(name, person, joins);
      }
      case 3 -> {
        boolean bans = pad.banned.add(person) || !pad.banned.remove(person);
        pad.save(editor -> editor.ban(person, bans));
      }
      case 4 -> {
        String gone =
            pad.roles.isEmpty() ? whom : pick(pad.roles.keySet().stream().sorted().toList());
        pad.roles.remove(gone);
        pad.save(editor -> editor.removeParticipant(gone));
      }
      default -> {
        Role role = pick(List.of(Role.READER, Role.CONTRIBUTOR, Role.EDITOR));
        pad.roles.put(whom, role);
        pad.save(editor -> editor.setParticipant(whom, role));
      }
    }
  }

  private void check(String person, String word) {
    List<String> mine = new ArrayList<>();
    for (Pad pad : pads) {
      Role role = pad.roleOf(person);
      OpenConversation open = pad.open.get(person);
      if (role == null && open != null) {
        federation.await(person + " is shut out", open::isClosed);
        assertThat(text(open)).as(person).doesNotContain(word);
        tryToWrite(pad, person, open);
        pad.open.remove(person);
      } else if (role != null) {
        mine.add(pad.owners.id());
        OpenConversation live =
            open == null ? requireNonNull(users.get(person)).open(pad.owners.id()) : open;
        pad.open.put(person, live);
        federation.await(
            person + " follows as " + role,
            () -> live.isEditable() && text(live).contains(word) && live.role() == role);
        write(pad, live, role);
      }
    }
    assertThat(inbox(person)).as(person).containsExactlyInAnyOrderElementsOf(mine);
  }

  /** In the owner's message, so that only an editor may. */
  private void write(Pad pad, OpenConversation open, Role role) {
    if (random.nextInt(3) == 0) {
      String word = " m" + words++ + ".";
      type(open, word);
      SaveState due = role == Role.EDITOR ? SaveState.SAVED : SaveState.REFUSED;
      federation.await("it is " + due, () -> open.saveState() == due && open.isEditable());
      federation.runFor(ofMillis(500));
      assertThat(text(pad.owners).contains(word)).isEqualTo(role == Role.EDITOR);
    }
  }

  /** With a client that ignores the closing. */
  private void tryToWrite(Pad pad, String person, OpenConversation closed) {
    var client = requireNonNull(users.get(person)).client();
    var writer = new WriterId(person, client.newId());
    var ops = List.<Op>of(new Op.AddMessage(client.newId(), 0));
    var delta = Delta.of(writer, 1, closed.version(), closed.hash(), ByteString.EMPTY, ops);
    Story.Told told = new Story.Told();
    client.resend(new Unsaved(pad.owners.id(), List.of(delta)), told);
    federation.await("it is answered", () -> told.saved + told.refusals.size() > 0);
    assertThat(told.refusals).containsExactly(Refusal.NOT_PARTICIPANT);
  }

  private List<String> inbox(String person) {
    SimulatedNode node = pick(federation.domain(Names.domainOf(person)).nodes());
    CompletableFuture<InboxPage> page =
        new Inbox(node.domain(), person).list(new InboxQuery("", null, "", 50));
    federation.await("the inbox is listed", page::isDone);
    assertThat(page.state()).isEqualTo(Future.State.SUCCESS);
    return page.join().conversations().stream().map(Summary::id).toList();
  }

  private void disturb(int step) {
    SimulatedDomain domain = federation.domain(pick(DOMAINS));
    if (step == STEPS / 3 || step == STEPS / 2) {
      SimulatedDomain host = federation.domain("a.test");
      var _ = host.call(root -> root.operator().halve(step == STEPS / 3 ? 0 : 1));
      federation.await("it is split", () -> host.leader().shards().map().pending() == null);
    } else if (random.nextInt(5) == 0) {
      SimulatedNode node = pick(domain.nodes());
      node.losePower();
      federation.runFor(ofMillis(random.nextInt(3000)));
      node.restart();
    } else if (random.nextInt(10) == 0) {
      federation.runFor(ofSeconds(20)); // The index takes what has changed.
    }
    federation.await(
        "all serve",
        () ->
            federation.domains().stream()
                .flatMap(one -> one.nodes().stream())
                .allMatch(SimulatedNode::servesEveryShard));
  }

  private Set<String> membershipsOf(String person) {
    return memberships.computeIfAbsent(person, _ -> new HashSet<>());
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
