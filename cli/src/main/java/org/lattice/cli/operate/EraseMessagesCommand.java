package org.lattice.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.text.Spellings;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.http.MessageErasureBody;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erase-messages",
    description =
        "Erase messages, with their earlier wordings and files, at every member. It cannot be undone.")
public final class EraseMessagesCommand extends DomainCommand {
  private static final int PAGE = 256;

  /** Another domain's conversation waits for its host. */
  private static final int AT_ONCE = 16;

  @Option(
      names = "--conversation",
      paramLabel = "ID",
      description = "Without it, all that the person was ever in.")
  private @Nullable String conversation;

  @Option(
      names = "--message",
      paramLabel = "ID",
      split = ",",
      arity = "1..*",
      description = "These.")
  private List<Long> messages = new ArrayList<>();

  @Option(
      names = "--person",
      paramLabel = "ACCOUNT",
      description = "All of this account's, or of an address in conversations that you host.")
  private @Nullable String person;

  @Option(names = "--deleted", description = "Only those that have been deleted.")
  private boolean deleted;

  @Option(names = "--yes", description = "Do it. Without this, it only says what would be lost.")
  private boolean confirmed;

  private record Result(String conversation, @Nullable MessageErasureBody body, String failure) {}

  @Override
  int run(NodeConfig config) throws IOException {
    if (conversation == null && (person == null || !messages.isEmpty())) {
      throw new IOException("give --conversation, or --person without --message");
    }
    String author =
        person == null
            ? null
            : Spellings.address(person.contains("@") ? person : person + "@" + config.domain());
    AdminClient node = servingNode(config);
    if (author != null) {
      checkKnown(node, config.domain(), author);
    }
    var which = new AdminClient.Messages(messages, author, deleted);
    List<Result> results = new ArrayList<>();
    if (conversation != null) {
      results.add(new Result(conversation, node.erase(conversation, which, !confirmed), ""));
      print(results.getFirst());
    } else {
      eraseEverywhere(node, config.domain(), which, results);
      if (results.isEmpty() && !deleted && !Names.isAt(requireNonNull(author), config.domain())) {
        throw new IOException("no conversation that you host has a message by " + author);
      }
    }
    if (!confirmed) {
      throw new IOException("nothing is erased. Repeat this with --yes");
    }
    long left =
        results.stream()
            .filter(one -> one.body() == null || count(one.body()) > one.body().erased())
            .count();
    if (left > 0) {
      out().println(left + " conversations still have some.");
    }
    return left == 0 ? 0 : 3;
  }

  /** Otherwise a misspelt person would seem to have no messages left. */
  private static void checkKnown(AdminClient node, String domain, String author)
      throws IOException {
    if (!Names.isAddress(author)) {
      throw new IOException(author + " is no account's name or address");
    }
    if (Names.isAt(author, domain)
        && node.account(author.substring(0, author.indexOf('@'))).isEmpty()) {
      throw new IOException("there is no account " + author);
    }
  }

  private void eraseEverywhere(
      AdminClient node, String domain, AdminClient.Messages which, List<Result> results)
      throws IOException {
    String author = requireNonNull(which.author());
    for (List<Admin.Head> page = node.heads("", PAGE, author);
        !page.isEmpty();
        page = node.heads(page.getLast().conversation(), PAGE, author)) {
      page.stream()
          .filter(head -> head.version() > 0)
          .map(Admin.Head::conversation)
          .filter(id -> Names.isAt(author, domain) || Names.isHostedBy(id, domain))
          .gather(Gatherers.mapConcurrent(AT_ONCE, id -> erase(node, id, which)))
          .filter(one -> one.body() == null || count(one.body()) > 0)
          .forEach(
              one -> {
                results.add(one);
                print(one);
              });
    }
  }

  private Result erase(AdminClient node, String id, AdminClient.Messages which) {
    try {
      return new Result(id, node.erase(id, which, !confirmed), "");
    } catch (AdminClient.RefusedException e) {
      // One that has been erased whole has nothing left.
      var none = new MessageErasureBody(id, 0, 0, 0, 0, null, null, Map.of(), null);
      return new Result(id, e.status() == 404 ? none : null, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return new Result(id, null, String.valueOf(e.getMessage()));
    }
  }

  private static int count(MessageErasureBody body) {
    return body.erased() + body.erasable() + body.forOwners() + body.changed();
  }

  private void print(Result result) {
    MessageErasureBody body = result.body();
    out()
        .println(
            body == null
                ? result.conversation() + "\tfailed: " + result.failure()
                : "%s\t%d erased, %d to erase, %d for an owner to erase\t%s"
                    .formatted(
                        body.conversation(),
                        body.erased(),
                        body.erasable(),
                        body.forOwners(),
                        ErasuresCommand.states(body.domains())));
  }
}
