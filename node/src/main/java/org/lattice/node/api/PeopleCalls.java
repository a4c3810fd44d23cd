package org.lattice.node.api;

import com.google.common.base.Strings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.program.People;
import org.lattice.domain.program.Reads;
import org.lattice.domain.text.Spellings;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;

/** The calls that say whether anyone is behind an address. */
final class PeopleCalls {
  private record Found(String address, String status) {}

  private record Roster(
      long version,
      boolean orphaned,
      List<Bodies.Listed> participants,
      Reads.History history,
      CopyStatus copy) {}

  private record Addable(String address, @Nullable String name) {}

  private record Groups(List<Addable> groups) {}

  private PeopleCalls() {}

  static CompletableFuture<Response> lookUp(Call call) {
    String address = participant(call.request().parameter("address"));
    return People.lookUp(call.domain(), address)
        .thenApply(status -> Bodies.json(new Found(address, Bodies.name(status))));
  }

  static CompletableFuture<Response> participants(Call call, Supplier<CopyStatus> copy) {
    return call.takeMemoryFor(0, false)
        .thenCompose(_ -> People.roster(call.domain(), call.reads(), call.conversation()))
        .thenCompose(
            roster ->
                call.reads()
                    .history(call.conversation())
                    .thenCompose(history -> render(call, roster, history, copy.get())));
  }

  private static CompletableFuture<Response> render(
      Call call, People.Roster roster, Reads.History history, CopyStatus status) {
    return call.render(() -> status.inHeader(Bodies.json(body(roster, history, status))));
  }

  static CompletableFuture<Response> groups(Call call) {
    return new PublishedGroups(call.domain())
        .addableBy(call.address())
        .thenApply(
            all ->
                all.stream()
                    .map(one -> new Addable(one.address(), Strings.emptyToNull(one.name())))
                    .toList())
        .thenApply(groups -> Bodies.json(new Groups(groups)));
  }

  /** A person's address or a group's, in any spelling. */
  static String participant(String given) {
    String address = Spellings.address(given);
    return Group.isAddress(address) ? address : address(given);
  }

  /** Takes any spelling. */
  static String address(String given) {
    String address = Spellings.address(given);
    if (!Names.isAddress(address)) {
      throw HttpException.badRequest("An address is name@domain.");
    }
    return address;
  }

  private static Roster body(People.Roster roster, Reads.History history, CopyStatus status) {
    return new Roster(
        roster.version(),
        roster.orphaned(),
        roster.participants().stream()
            .map(one -> Bodies.listed(one.address(), one.role(), one.status()))
            .toList(),
        history,
        status);
  }
}
