package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Names;
import org.lattice.domain.files.Upload;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.service.Services;

/** What accounts do with the files of one conversation. */
record Sharing(Federation federation, String conversation) {
  static ByteString noise(int bytes) {
    byte[] noise = new byte[bytes];
    new Random(bytes).nextBytes(noise);
    return ByteString.copyFrom(noise);
  }

  static String digestOf(ByteString bytes) {
    return Hashing.sha256().hashBytes(bytes.toByteArray()).toString();
  }

  /** Uploads it, and names it in a message. Returns its digest. */
  String share(String address, ByteString bytes) {
    String digest = upload(address, bytes);
    name(address, digest);
    return digest;
  }

  String upload(String address, ByteString bytes) {
    return await(begin(address, bytes)).digest();
  }

  CompletableFuture<Upload.Kept> begin(String address, ByteString bytes) {
    Iterator<ByteString> pieces = List.of(bytes, ByteString.EMPTY).iterator();
    return access(address).add("a.bin", bytes.size(), () -> completedFuture(pieces.next()));
  }

  void name(String address, String digest) {
    OpenConversation open = federation.user(address).open(conversation);
    insert(open, digest);
    federation.await(
        "it is saved",
        () -> open.saveState() == SaveState.SAVED && open.document().unsavedOps() == 0);
    open.close();
  }

  static void insert(OpenConversation open, String digest) {
    open.edit(
        editor ->
            editor.insert(User.FIRST_MESSAGE, 0, Attachment.ITEM, Attributes.of("file", digest)));
  }

  Sharing succeed(String address, String name) {
    SimulatedNode node = nodeOf(address);
    var caller = new Write.Caller(address, federation.account(address).token(), name, 0);
    var wish = new Successor.Wish(conversation, name, null, null);
    var successor =
        new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
    var _ = await(successor.run());
    return new Sharing(federation, successor.id());
  }

  /** The digest of what the account is given. */
  String download(String address, String digest) {
    return download(access(address), digest);
  }

  String download(FileAccess access, String digest) {
    FileRow file = await(access.find(digest, 20 * SECOND));
    ByteString bytes = ByteString.EMPTY;
    while (bytes.size() < file.getSize()) {
      bytes = bytes.concat(await(access.read(file, bytes.size())));
    }
    return digestOf(bytes);
  }

  FileAccess access(String address) {
    federation.enrol(address);
    return access(nodeOf(address), address);
  }

  FileAccess access(SimulatedNode node, String address) {
    return new FileAccess(node.domainOf(conversation), address, conversation);
  }

  /** How many rows of the table an account's domain has for the conversation. */
  int rows(String address, Keys table) {
    Services services = requireNonNull(nodeOf(address).domainOf(conversation).services());
    byte[] prefix = table.of(conversation);
    List<byte[]> keys = new ArrayList<>();
    services.ledger().store().scan(prefix, Keys.end(prefix), (key, _) -> keys.add(key));
    return keys.size();
  }

  /** The last node that serves, and does not lead. */
  SimulatedNode nodeOf(String address) {
    Supplier<Optional<SimulatedNode>> follower =
        () ->
            federation.domain(Names.domainOf(address)).nodes().reversed().stream()
                .filter(node -> node.servesEveryShard() && !node.isLeading())
                .findFirst();
    federation.await("a follower serves", () -> follower.get().isPresent());
    return follower.get().orElseThrow();
  }

  <T> T await(CompletableFuture<T> call) {
    federation.await("the call is answered", call::isDone);
    return call.join();
  }
}
