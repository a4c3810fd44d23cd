package org.lattice.load.audit;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.Set;
import org.lattice.load.audit.Sampler.Viewer;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Naming;

/** Hands each observation of one conversation to the check that it belongs to. */
final class ConversationAudit {
  private final Audit.Subject subject;
  private final History history;
  private final Findings findings;
  private final Stalls stalls;
  private final Sampler sampler;
  private final Tracer tracer;
  private final Deliveries deliveries;
  private final SubmissionCheck submissions;
  private final Int2ObjectMap<ViewCheck> views = new Int2ObjectOpenHashMap<>();

  /** The authors whose every delta this worker saw sent. */
  private final Set<String> authors = new HashSet<>();

  ConversationAudit(
      Audit.Subject subject,
      History history,
      Findings findings,
      Outages outages,
      Stalls stalls,
      Deliveries deliveries) {
    this.subject = subject;
    this.history = history;
    this.findings = findings;
    this.stalls = stalls;
    this.deliveries = deliveries;
    tracer = new Tracer(subject.plan(), history);
    sampler = new Sampler(subject, history, outages, deliveries, tracer);
    submissions = new SubmissionCheck(history, findings, outages);
  }

  void check(Observation seen) {
    switch (seen.kind()) {
      case OPENING -> open(seen);
      case SNAPSHOT -> view(seen).snapshot(seen);
      case RESUMED, UPDATE -> view(seen).step(seen);
      case FINAL -> view(seen).finalDocument(seen);
      case SENT -> {
        submissions.sent(seen);
        tracer.sent(seen);
      }
      case SAVED -> {
        submissions.saved(seen, seen.client() < 0 ? history.plan().host() : client(seen).domain());
        tracer.saved(seen);
      }
    }
  }

  void end() {
    views.values().forEach(ViewCheck::end);
    submissions.end(authors::contains);
    deliveries.traced().addAll(tracer.seen());
  }

  private void open(Observation seen) {
    Viewer viewer = seen.client() < 0 ? null : sampler.viewer(client(seen), seen.micros());
    views.put(seen.client(), new ViewCheck(history, findings, stalls, sampler, viewer));
    authors.add(
        viewer == null ? Naming.address(history.plan().host(), 0) : viewer.client().address());
  }

  private ViewCheck view(Observation seen) {
    return requireNonNull(views.get(seen.client()), "a view is noted as opening first");
  }

  private ClientPlan client(Observation seen) {
    return subject.plan().clients().get(seen.client());
  }
}
