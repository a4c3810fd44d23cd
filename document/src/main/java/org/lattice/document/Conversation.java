package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The server's document. Signatures only so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Conversation {
  private Conversation() {}

  public static ByteString firstHash(String id) {
    throw new UnsupportedOperationException();
  }

  public static Conversation empty(String id) {
    throw new UnsupportedOperationException();
  }

  public static Conversation load(ByteString saved) {
    throw new UnsupportedOperationException();
  }

  public ByteString save() {
    throw new UnsupportedOperationException();
  }

  public String id() {
    throw new UnsupportedOperationException();
  }

  public long version() {
    throw new UnsupportedOperationException();
  }

  public long timeMillis() {
    throw new UnsupportedOperationException();
  }

  public long weight() {
    throw new UnsupportedOperationException();
  }

  public ByteString hash() {
    throw new UnsupportedOperationException();
  }

  public Entry order(Delta delta, long timeMillis) throws Refusal {
    throw new UnsupportedOperationException();
  }

  public void replay(Entry entry) throws Refusal {
    throw new UnsupportedOperationException();
  }

  public long lastNumber(WriterId writer) {
    throw new UnsupportedOperationException();
  }

  public @Nullable Role role(String address) {
    throw new UnsupportedOperationException();
  }

  public Map<String, Role> participants() {
    throw new UnsupportedOperationException();
  }

  public Set<String> domains() {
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

  public int locate(WriterId writer, long baseVersion, long message, int position) {
    throw new UnsupportedOperationException();
  }

  public Op.Edit editAt(long version, long message, List<VisibleEdit> edits) throws Refusal {
    throw new UnsupportedOperationException();
  }
}
