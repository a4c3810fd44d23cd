package org.lattice.domain.program;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.function.BooleanSupplier;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.service.DomainAccess;
import org.lattice.domain.service.Services;

/** A shard's answers to the {@link Questions} of others. */
public final class ShardAnswers {
  private ShardAnswers() {}

  /** An operator's {@code inspector} speaks of this very copy, whatever state it is in. */
  public static void serve(DomainAccess domain, Services services, Inspector inspector) {
    Gathering gathering = services.gathering();
    BooleanSupplier serving = () -> domain.logStatus().serving();
    gathering.serve(
        Questions.PLACES,
        serving,
        question ->
            new Inbox(domain, question.getAddress())
                .prospect(
                    services,
                    InboxMessages.query(question),
                    InboxMessages.stretch(question),
                    question.getCounting())
                .thenApply(InboxMessages::encode));
    gathering.serve(
        Questions.PORTION,
        serving,
        question ->
            new Inbox(domain, question.getAddress())
                .portion(
                    services,
                    InboxMessages.query(question),
                    InboxMessages.stretch(question),
                    question.getCounting())
                .thenApply(portion -> InboxMessages.encode(portion, question.getCounting())));
    gathering.serve(Questions.PARENT, serving, question -> ReplyCheck.answer(domain, question));
    gathering.serve(Questions.TEXTS, serving, question -> UnsavedTexts.here(services, question));
    gathering.serve(Questions.LINKS, serving, _ -> completedFuture(services.leadership().health()));
    gathering.serve(Instalments.WRITE, serving, given -> Instalments.here(domain, services, given));
    EarlierPages.serve(services);
    services.names().serve(serving);
    Acquaintances acquaintances = new Acquaintances(domain);
    gathering.serve(Questions.WRITERS, serving, acquaintances::answer);
    services.views().strangers().setFinder(acquaintances);
    gathering.serve(Questions.HEADS, () -> true, inspector::headsHere);
  }
}
