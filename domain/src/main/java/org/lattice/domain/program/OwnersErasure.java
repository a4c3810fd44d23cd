package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.lattice.document.Names;
import org.lattice.document.Refusal;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Veils;
import org.lattice.domain.proto.FilesProto.Inheritance;
import org.lattice.domain.service.DomainAccess;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.ErasureRequest;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** What a user may do about erasing a conversation or its messages. Its host judges who may. */
public record OwnersErasure(DomainAccess domain, String address, String conversation) {
  /** How the domains stand, before an erasure or after it. */
  public CompletableFuture<ErasureReport> report() {
    return ask(ErasureRequest.newBuilder());
  }

  /** Completes once the host has committed it. A repeat gets the report. */
  public CompletableFuture<ErasureReport> erase() {
    return ask(ErasureRequest.newBuilder().setErase(true));
  }

  /** With {@code erase} false, it says what that would do, or how the domains stand after it. */
  public CompletableFuture<ErasureReport> messages(MessageChoice choice, boolean erase) {
    return messages(choice, erase, 0, "");
  }

  /**
   * The same, of the messages as they were at a version. With 0, that is the present one, or the
   * one at which a call with the same key was first answered.
   */
  public CompletableFuture<ErasureReport> messages(
      MessageChoice choice, boolean erase, long version, String key) {
    return ask(
        ErasureRequest.newBuilder()
            .setErase(erase)
            .setMessages(choice)
            .setVersion(version)
            .setKey(ByteString.copyFromUtf8(key)));
  }

  /**
   * As {@link #erase}, but only if a successor of this domain's has all of its present text and
   * files.
   */
  public CompletableFuture<ErasureReport> eraseFor(String successor) {
    checkArgument(
        Names.isConversation(successor) && Names.isHostedBy(successor, domain.settings().domain()),
        "A successor is a conversation of your own domain.");
    return checkAccess()
        .thenCompose(_ -> domain.call(services -> services.files().inheritance(successor, address)))
        .thenCompose(
            heir ->
                ask(
                    ErasureRequest.newBuilder()
                        .setErase(true)
                        .setVersion(copiedVersion(successor, heir))));
  }

  private long copiedVersion(String successor, Inheritance heir) {
    List<String> source = Splitter.on('#').splitToList(heir.getSource());
    Long version =
        source.size() == 3 && source.getFirst().equals(conversation)
            ? Longs.tryParse(source.get(1))
            : null;
    checkArgument(
        version != null && version > 0,
        "%s is no successor of it that you take part in.",
        successor);
    if (heir.getLacksFiles()) {
      throw new UnavailableException("the successor is still copying files");
    }
    return version;
  }

  private CompletableFuture<ErasureReport> ask(ErasureRequest.Builder asked) {
    ErasureRequest request = asked.setBy(address).build();
    return checkAccess()
        .thenCompose(
            _ ->
                domain.call(
                    services -> {
                      if (services.ledger().format() < Erasures.FIRST_FORMAT) {
                        throw new DeniedException(
                            Refusal.OUTDATED,
                            "Erasing needs your server's operator to finish its upgrade.");
                      }
                      domain.requireCaller();
                      return services.erasures().ask(conversation, request);
                    }))
        .thenApply(this::unlessRefused)
        .thenCompose(report -> request.getErase() ? onceShown(report) : completedFuture(report))
        .thenCompose(report -> domain.read(services -> discreet(services.ledger(), report)));
  }

  /** The host's answer can overtake the mark, and the caller's next read must not have the text. */
  private CompletableFuture<ErasureReport> onceShown(ErasureReport report) {
    Predicate<ConversationCopy> hides =
        copy -> copy.isErased() || copy.erasureMark() >= report.getMessages().getMark();
    return domain.call(
        services -> {
          ConversationCopy copy = services.ledger().conversation(conversation);
          return copy.hosted() || hides.test(copy) || Veils.hides(services.ledger(), conversation)
              ? completedFuture(report)
              : services.copies().awaitHostHead(copy, address, hides).thenApply(_ -> report);
        });
  }

  /** Whether their own domain has kept it would tell people that they are under a hold. */
  private static ErasureReport discreet(Ledger ledger, ErasureReport report) {
    return report.containsDomains(ledger.domain())
            && LegalHolds.all(ledger.store()).keySet().stream().anyMatch(Names::isAddress)
        ? report.toBuilder().putDomains(ledger.domain(), ErasureState.MAY_KEEP).build()
        : report;
  }

  /** Only this domain knows whether the account is the one that was invited. */
  private CompletableFuture<Boolean> checkAccess() {
    return new Reads(domain, address)
        .document(conversation, _ -> true)
        .exceptionallyCompose(
            failure ->
                domain
                    .read(
                        services -> {
                          ConversationCopy copy = services.ledger().conversation(conversation);
                          return (copy.isErased() || Veils.hides(services.ledger(), conversation))
                              && services.ledger().access().tookPart(copy, address);
                        })
                    .thenCompose(took -> took ? completedFuture(true) : failedFuture(failure)));
  }

  /** Of one that is refused as outdated or too large. */
  public static String reasonOf(String conversation, ErasureReport report) {
    return report.getReason().isEmpty()
        ? "This needs a newer release of Lattice at " + Names.hostOf(conversation) + "."
        : report.getReason();
  }

  private ErasureReport unlessRefused(ErasureReport report) {
    return switch (report.getRefusal()) {
      case NONE -> report;
      case NOT_OWNER ->
          throw new DeniedException(
              Refusal.FORBIDDEN,
              report.getRequest().hasMessages()
                  ? "Only an owner may erase that. Others may erase their own messages for a day, unless those are locked or someone else has written in them."
                  : "Only an owner may erase a conversation.");
      case NO_MESSAGE -> throw new DeniedException(Refusal.NO_MESSAGE, "There is no such message.");
      case TOO_LARGE ->
          throw new DeniedException(Refusal.TOO_LARGE, reasonOf(conversation, report));
      case CHANGED ->
          throw new DeniedException(
              DeniedException.CHANGED,
              report.getRequest().hasMessages()
                  ? "Its host does not have that version, so nothing is erased."
                  : "It has changed since its successor was made, so nothing is erased.");
      case OUTDATED -> throw new DeniedException(Refusal.OUTDATED, reasonOf(conversation, report));
      case NOT_FOUND, UNRECOGNIZED -> throw DeniedException.notFound(conversation);
    };
  }
}
