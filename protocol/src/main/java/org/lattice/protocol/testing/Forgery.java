package org.lattice.protocol.testing;

import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Version;
import org.lattice.trust.Keyring;
import org.lattice.trust.testing.TestFederation;

/**
 * The entries that a dishonest host might add, in another domain's name. The host signs each as its
 * head, so only the other checks stand in its way.
 */
public enum Forgery {
  UNSIGNED_AUTHOR("lacks a signature of"),
  AUTHOR_SIGNED_BY_THE_HOST("is signed by"),
  AUTHOR_SIGNED_BY_AN_UNTRUSTED_ROOT("not trusted"),
  AUTHOR_CERTIFIED_BY_THE_HOST("not trusted"),
  ALTERED_TEXT("was not signed by"),
  MOVED_FROM_ANOTHER_CONVERSATION("was not signed by"),
  WRITTEN_FOR_ANOTHER_HISTORY("was written against another history"),
  REPLAYED("does not follow"),
  EARLIER_DELTA_LEFT_OUT("does not follow"),
  WRONG_REBASE("not what its delta rebases to"),
  BY_A_NON_PARTICIPANT("not_participant");

  /** What no reader may ever see. */
  public static final String TEXT = "FORGED";

  private final String complaint;

  Forgery(String complaint) {
    this.complaint = complaint;
  }

  /** Part of the message that names this fault. */
  public String complaint() {
    return complaint;
  }

  /** Adds one entry. The history's last so far must be the victim's. */
  public void commit(ScriptedHistory history, String victim, TestFederation trust) {
    String host = Names.hostOf(history.id());
    String domain = Names.domainOf(victim);
    Keyring theirs = trust.keyring(domain);
    Version last = history.at(history.version());
    Delta forged = history.draft(victim, TEXT);
    Delta real = history.draft(victim, "real");
    switch (this) {
      case UNSIGNED_AUTHOR -> history.order(forged, null);
      case AUTHOR_SIGNED_BY_THE_HOST -> signedBy(history, forged, trust.keyring(host));
      case AUTHOR_SIGNED_BY_AN_UNTRUSTED_ROOT -> signedBy(history, forged, trust.untrusted(domain));
      case AUTHOR_CERTIFIED_BY_THE_HOST -> signedBy(history, forged, trust.impostor(domain, host));
      case ALTERED_TEXT -> history.order(forged, history.sign(real, theirs));
      case MOVED_FROM_ANOTHER_CONVERSATION ->
          history.order(
              forged, theirs.sign(List.of(Leaves.delta(host + "/elsewhere", forged))).getFirst());
      case WRITTEN_FOR_ANOTHER_HISTORY -> {
        ByteString other = Conversation.firstHash(host + "/elsewhere");
        signedBy(history, copy(forged, forged.number(), other, forged.previous()), theirs);
      }
      case REPLAYED -> history.forge(last.entry().delta(), last.entry().ops(), last.proof());
      case EARLIER_DELTA_LEFT_OUT ->
          signedBy(history, copy(forged, real.number() + 1, real.baseHash(), real.link()), theirs);
      case WRONG_REBASE ->
          history.forge(real, List.of(insert(0, TEXT)), history.sign(real, theirs));
      case BY_A_NON_PARTICIPANT ->
          signedBy(history, history.draft("stranger@" + domain, TEXT), theirs);
    }
  }

  private static void signedBy(ScriptedHistory history, Delta delta, Keyring signer) {
    history.forge(delta, delta.ops(), history.sign(delta, signer));
  }

  private static Delta copy(Delta delta, long number, ByteString baseHash, ByteString previous) {
    WriterId writer = delta.writer();
    List<Op> ops = delta.ops();
    return Delta.of(writer, number, delta.baseVersion(), baseHash, previous, ops);
  }
}
