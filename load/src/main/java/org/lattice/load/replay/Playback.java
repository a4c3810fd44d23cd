package org.lattice.load.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ConversationListener;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.load.replay.Script.Patch;
import org.lattice.load.replay.Script.Turn;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Closed;

/**
 * Plays one script in a conversation of its own. Site 0 creates and hosts it, and writer w is at
 * site w + 1, so every edit crosses the relay. Each event schedules {@link #advance}, which takes
 * the stages as far as they can go.
 */
final class Playback implements ConversationListener {
  private static final long MESSAGE = 1;
  private static final int MAX_UNSAVED_DELTAS = 2000;

  private enum Stage {
    CREATING,
    /** The writers load the starting text. */
    OPENING,
    TYPING,
    /** The writers' own documents take in the rest of the history. */
    CONVERGING,
    /** Every domain is asked for its document afresh. */
    READING,
    DONE
  }

  /** Hears how a playback goes. */
  interface Observer {
    void progressed();

    /** The problem is null if every text matched. */
    void finished(Playback playback, @Nullable String problem);
  }

  private final Loop loop;
  private final List<DomainClient> sites;
  private final Script script;
  private final String id;
  private final Observer observer;
  private final Map<DomainClient, OpenConversation> open = new HashMap<>();
  private final Map<Long, ByteString> savedHashes = new HashMap<>();

  /** The version once the first n turns are saved. */
  private final long[] versionAfter;

  /** Each writer's last delta number. */
  private final long[] numbers;

  private Stage stage = Stage.CREATING;
  private int played;
  private boolean advanceQueued;

  Playback(Loop loop, List<DomainClient> sites, Script script, String id, Observer observer) {
    this.loop = loop;
    this.sites = sites;
    this.script = script;
    this.id = id;
    this.observer = observer;
    this.versionAfter = new long[script.turns().size() + 1];
    this.numbers = new long[script.writers()];
  }

  Script script() {
    return script;
  }

  /** What it is waiting for. */
  String state() {
    return "%s, with %d of %d turns played and %d versions saved"
        .formatted(stage, played, script.turns().size(), savedHashes.size());
  }

  void start() {
    open.put(sites.getFirst(), sites.getFirst().client().create(id, this, this::create));
  }

  private void create(Editor editor) {
    for (DomainClient site : sites.subList(1, sites.size())) {
      editor.setParticipant(site.client().address(), Role.EDITOR);
    }
    editor.addMessage(MESSAGE, 0).insert(MESSAGE, 0, script.start());
  }

  private void advanceSoon() {
    if (!advanceQueued) {
      advanceQueued = true;
      loop.execute(this::advance);
    }
  }

  private void advance() {
    advanceQueued = false;
    if (stage == Stage.CREATING && at(sites.getFirst()).saveState() == SaveState.SAVED) {
      versionAfter[0] = savedHashes.size();
      reopen(Stage.OPENING, writers());
    }
    if (stage == Stage.OPENING && allLoaded()) {
      // A lone writer has nothing to be kept from seeing.
      if (numbers.length > 1) {
        writers().forEach(site -> site.holder().hold(id, this::advanceSoon));
      }
      stage = Stage.TYPING;
    }
    if (stage == Stage.TYPING && type()) {
      stage = Stage.CONVERGING;
    }
    if (stage == Stage.CONVERGING && converge() && matches("the writer on ")) {
      reopen(Stage.READING, sites);
    }
    if (stage == Stage.READING && allLoaded() && matches("")) {
      finish(null);
    }
  }

  /** Returns whether every turn has been played and saved. */
  private boolean type() {
    List<Turn> turns = script.turns();
    while (played < turns.size()) {
      Turn turn = turns.get(played);
      // The host takes one writer's deltas in order; between writers, only waiting fixes it.
      boolean sameWriter = played > 0 && turns.get(played - 1).writer() == turn.writer();
      DomainClient site = sites.get(turn.writer() + 1);
      if (unsaved() > (sameWriter ? MAX_UNSAVED_DELTAS : 0)
          || !reach(site, versionAfter[turn.seen()])) {
        return false;
      }
      long number;
      try {
        number = at(site).edit(editor -> patch(editor, turn.patches()));
      } catch (IndexOutOfBoundsException e) {
        finish("transaction " + played + " does not fit the text that its writer had seen");
        return false;
      }
      at(site).endDelta();
      versionAfter[played + 1] = versionAfter[played] + number - numbers[turn.writer()];
      numbers[turn.writer()] = number;
      played++;
    }
    return unsaved() == 0;
  }

  private static void patch(Editor editor, List<Patch> patches) {
    for (Patch patch : patches) {
      editor.delete(MESSAGE, patch.position(), patch.deleted());
      editor.insert(MESSAGE, patch.position(), patch.inserted());
    }
  }

  private boolean converge() {
    return writers().stream().allMatch(site -> reach(site, head()));
  }

  private boolean reach(DomainClient site, long version) {
    ByteString hash = savedHashes.get(version);
    return hash != null && site.holder().advance(at(site), version, hash);
  }

  /** Checks every open document, and finishes if one is wrong. */
  private boolean matches(String whose) {
    List<String> problems = new ArrayList<>();
    for (DomainClient site : sites) {
      OpenConversation conversation = open.get(site);
      if (conversation == null) {
        continue;
      }
      int[] text = conversation.document().text(MESSAGE).codePoints().toArray();
      int[] expected = script.expected().codePoints().toArray();
      int position = Arrays.mismatch(text, expected);
      if (position >= 0) {
        problems.add(
            "%s%s has %d characters for the expected %d, and differs from position %d"
                .formatted(whose, site.domain(), text.length, expected.length, position));
      } else if (!conversation.hash().equals(savedHashes.get(head()))) {
        problems.add(whose + site.domain() + " has a history other than the one that was saved");
      }
    }
    if (!problems.isEmpty()) {
      finish(String.join("; ", problems));
    }
    return problems.isEmpty();
  }

  private void reopen(Stage next, List<DomainClient> where) {
    closeAll();
    stage = next;
    where.forEach(site -> open.put(site, site.client().open(id, head(), this)));
  }

  private void closeAll() {
    for (DomainClient site : sites) {
      site.holder().stopHolding(id);
    }
    open.values().forEach(OpenConversation::close);
    open.clear();
  }

  private void finish(@Nullable String problem) {
    if (stage != Stage.DONE) {
      stage = Stage.DONE;
      closeAll();
      observer.finished(this, problem);
    }
  }

  private List<DomainClient> writers() {
    return sites.subList(1, numbers.length + 1);
  }

  private OpenConversation at(DomainClient site) {
    return Objects.requireNonNull(open.get(site));
  }

  private boolean allLoaded() {
    return open.values().stream().allMatch(OpenConversation::isEditable);
  }

  private long head() {
    return versionAfter[played];
  }

  private long unsaved() {
    return head() - savedHashes.size();
  }

  @Override
  public void saved(Delta delta, long version, ByteString hash) {
    savedHashes.put(version, hash);
    observer.progressed();
    advanceSoon();
  }

  @Override
  public void loaded(OpenConversation conversation) {
    observer.progressed();
    advanceSoon();
  }

  @Override
  public void updated(OpenConversation conversation) {
    observer.progressed();
    advanceSoon();
  }

  @Override
  public void refused(Unsaved edits, String code, String reason) {
    finish("the host refused an edit (" + code + "): " + reason);
  }

  @Override
  public void closed(Closed.Cause cause) {
    finish("a server closed the conversation: " + cause);
  }
}
