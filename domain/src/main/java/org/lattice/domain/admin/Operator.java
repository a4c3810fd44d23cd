package org.lattice.domain.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lattice.document.Names;
import org.lattice.domain.Domain;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Library;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;

/** The decisions that only an operator may take. */
public final class Operator {
  private final Domain domain;

  public Operator(Domain domain) {
    this.domain = domain;
  }

  /** Completes once this node's store holds everything committed before the call, for a backup. */
  public CompletableFuture<Void> flush() {
    return domain.call(
        live -> {
          Library library = live.ledger().library();
          return live.read(live.ledger()::appliedIndex)
              .thenCompose(
                  index ->
                      live.inSteps(
                          result -> {
                            if (library.settledIndex() >= index) {
                              result.complete(null);
                            } else {
                              library.flushOldest();
                            }
                          }));
        });
  }

  /**
   * Takes edits again without waiting for the domains that have not reported since a restore. They
   * become peers, so that they are called until they hear of the new epoch. One that holds newer
   * history then stops that conversation.
   */
  public CompletableFuture<Void> overrideRecovery() {
    return domain.call(
        live -> {
          List<Row> rows = new ArrayList<>(List.of(Stored.delete(Keys.RECOVERY.of())));
          for (String silent : live.ledger().unreported()) {
            rows.add(Stored.put(Keys.PEER.of(silent), ByteString.EMPTY));
          }
          return live.leadership().request(Stored.write(rows));
        });
  }

  /** Follows a stopped conversation again. It stops again if the host's history still conflicts. */
  public CompletableFuture<Void> resume(String conversation) {
    checkArgument(Names.isConversation(conversation), "a conversation's id is host-domain/name");
    Command resume = Command.newBuilder().setConversation(conversation).setResume(true).build();
    return domain.call(live -> live.leadership().request(resume));
  }
}
