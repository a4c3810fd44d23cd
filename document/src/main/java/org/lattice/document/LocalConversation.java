package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The client's document. Put the operations that edits return into deltas, in order, before the
 * next applyRemote. Signatures only so far.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class LocalConversation {
  private LocalConversation() {}

  public static LocalConversation empty(String author) {
    throw new UnsupportedOperationException();
  }

  public static LocalConversation load(String author, ByteString content)
      throws MalformedException {
    throw new UnsupportedOperationException();
  }

  public Op.Edit insert(long message, int position, String text) {
    throw new UnsupportedOperationException();
  }

  public Op.Edit insert(long message, int position, String text, Attributes attributes) {
    throw new UnsupportedOperationException();
  }

  public Op.Edit delete(long message, int position, int count) {
    throw new UnsupportedOperationException();
  }

  public Op.Edit format(long message, int position, int count, Attributes attributes) {
    throw new UnsupportedOperationException();
  }

  public Op.Edit edit(long message, List<VisibleEdit> edits) {
    throw new UnsupportedOperationException();
  }

  public Op addMessage(long id, long parent) {
    throw new UnsupportedOperationException();
  }

  public List<Op> deleteMessage(long id) {
    throw new UnsupportedOperationException();
  }

  public Op setParticipant(String address, Role role) {
    throw new UnsupportedOperationException();
  }

  public Op removeParticipant(String address) {
    throw new UnsupportedOperationException();
  }

  public Op setAttribute(String key, String value) {
    throw new UnsupportedOperationException();
  }

  /** Applies and marks an operation made elsewhere, such as a stored unsaved one. */
  public void applyOwn(Op op) {
    throw new UnsupportedOperationException();
  }

  /** Applies the next version, written by another writer. */
  public void applyRemote(String author, long timeMillis, List<Op> ops) {
    throw new UnsupportedOperationException();
  }

  /** Applies the next version, which is this writer's oldest unsaved delta. */
  public void confirmOwn(long timeMillis, int opCount) {
    throw new UnsupportedOperationException();
  }

  public int unsavedOps() {
    throw new UnsupportedOperationException();
  }

  /** What unsaved operations inserted. After a refusal, keep it and load a new snapshot. */
  public String unsavedText() {
    throw new UnsupportedOperationException();
  }

  public @Nullable Role role(String address) {
    throw new UnsupportedOperationException();
  }

  public Map<String, Role> participants() {
    throw new UnsupportedOperationException();
  }

  public Map<String, String> attributes() {
    throw new UnsupportedOperationException();
  }

  public List<MessageInfo> messages() {
    throw new UnsupportedOperationException();
  }

  public @Nullable MessageInfo message(long id) {
    throw new UnsupportedOperationException();
  }

  public int length(long message) {
    throw new UnsupportedOperationException();
  }

  public String text(long message) {
    throw new UnsupportedOperationException();
  }

  public List<Span> spans(long message) {
    throw new UnsupportedOperationException();
  }

  public ByteString content() {
    throw new UnsupportedOperationException();
  }

  public ByteString contentHash() {
    throw new UnsupportedOperationException();
  }

  /** A cursor at a visible position. */
  public Anchor anchor(long message, int position) {
    throw new UnsupportedOperationException();
  }

  /** A cursor from the server, counted at the last applied version. */
  public Anchor remoteAnchor(long message, int itemPosition) {
    throw new UnsupportedOperationException();
  }
}
