package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Attachment;
import org.lattice.document.Op;
import org.lattice.document.Retention;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.call.Method;
import org.lattice.domain.files.NoRoomException;
import org.lattice.domain.files.ShardFiles;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.SuccessorProto.Instalment;
import org.lattice.domain.proto.SuccessorProto.Receipt;
import org.lattice.domain.rewind.HeldVersions;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** The writes that make a {@link Successor}, at whichever shard holds it. */
final class Instalments {
  static final Method<Instalment, Receipt> WRITE =
      new Method<>(Kind.INSTALMENT, Instalment.parser(), Receipt.parser());

  private Instalments() {}

  static CompletableFuture<Receipt> send(DomainAccess domain, Instalment instalment) {
    String id = instalment.getSuccessor();
    return domain
        .call(
            services ->
                services.ledger().holds(id)
                    ? here(domain, services, instalment)
                    : services.gathering().askHolder(id, WRITE, instalment))
        .thenApply(
            receipt -> {
              if (!receipt.getDenial().isEmpty()) {
                throw new DeniedException(receipt.getDenial(), receipt.getReason());
              }
              return receipt;
            });
  }

  static CompletableFuture<Receipt> here(DomainAccess domain, Services services, Instalment given) {
    return services
        .calls()
        .follow(completedFuture(given).thenCompose(_ -> write(domain, services, given)))
        .exceptionallyCompose(
            failure ->
                switch (Absence.cause(failure)) {
                  case DeniedException denied ->
                      completedFuture(denial(denied.code(), denied.getMessage()));
                  case NoRoomException full ->
                      completedFuture(
                          denial(
                              DeniedException.OVER_QUOTA,
                              "There is no room for a copy of its files. " + full.getMessage()));
                  default -> failedFuture(failure);
                });
  }

  private static CompletableFuture<Receipt> write(
      DomainAccess domain, Services services, Instalment given) {
    String id = given.getSuccessor();
    var caller = new Write.Caller(given.getAddress(), given.getToken(), given.getKey(), 0);
    Write write = new Write(domain, services.loop(), caller);
    ShardFiles files = services.files();
    var bequest =
        new ShardFiles.Bequest(given.getOrigin(), id, caller.address(), given.getFileSizesMap());
    return switch (given.getDeltaCase()) {
      case DELTA_NOT_SET ->
          created(domain, id, write)
              .thenCompose(receipt -> withOutcome(domain, services, id, write, receipt));
      case CREATION ->
          files
              .checkRoom(bequest)
              .thenCompose(_ -> write.create(id, Stored.delta(given.getCreation()).ops()))
              .thenCompose(outcome -> keepingNoText(domain, id, write, outcome));
      case CONTENT -> {
        List<Op> ops = Stored.delta(given.getContent()).ops();
        yield files
            .bequeath(bequest, Attachment.namedBy(ops).toList())
            .thenCompose(
                _ ->
                    given.getOfCrowd() || ops.stream().anyMatch(Retention::isSetBy)
                        ? applyWaived(domain, id, write, ops)
                        : write.apply(id, new Change.Plain(ops)))
            .thenCompose(outcome -> keepingNoText(domain, id, write, outcome));
      }
    };
  }

  private static CompletableFuture<Outcome> applyWaived(
      DomainAccess domain, String id, Write write, List<Op> ops) {
    return domain.call(
        services ->
            services
                .views()
                .strangers()
                .waiving(id, write.writer(), ops, () -> write.apply(id, new Change.Plain(ops))));
  }

  private static CompletableFuture<Receipt> created(DomainAccess domain, String id, Write write) {
    return new Inspector(domain)
        .history(id, 0, 1)
        .thenApply(
            first ->
                first.isEmpty() || !write.writer().equals(first.getFirst().writer())
                    ? Receipt.getDefaultInstance()
                    : Receipt.newBuilder()
                        .setCreation(first.getFirst().entry().delta().bytes())
                        .build());
  }

  /** Adds the version and hash at which the write was saved, if it was. */
  private static CompletableFuture<Receipt> withOutcome(
      DomainAccess domain, Services services, String id, Write write, Receipt receipt) {
    return new Inspector(domain)
        .read(
            id,
            document -> {
              long version = write.savedAt(document);
              return version == 0
                  ? receipt
                  : receipt.toBuilder()
                      .setVersion(version)
                      .setHash(HeldVersions.hashAt(services.ledger(), id, version))
                      .build();
            });
  }

  /** Nobody typed a copy, so a refused one is no unsaved text of its caller's. */
  private static CompletableFuture<Receipt> keepingNoText(
      DomainAccess domain, String id, Write write, Outcome outcome) {
    Receipt receipt = receipt(outcome);
    WriterId writer = write.writer();
    return outcome instanceof Outcome.Refused
        ? new RefusedTexts(domain, writer.author())
            .discard(new TextId(id, writer.id(), TextId.WHOLE).toString())
            .thenApply(_ -> receipt)
        : completedFuture(receipt);
  }

  private static Receipt receipt(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved ->
          Receipt.newBuilder().setVersion(saved.version()).setHash(saved.hash()).build();
      case Outcome.Refused refused -> denial(refused.code(), refused.reason());
      case Outcome.Held _ -> throw Submission.unanswered();
    };
  }

  private static Receipt denial(String code, String reason) {
    return Receipt.newBuilder().setDenial(code).setReason(reason).build();
  }
}
