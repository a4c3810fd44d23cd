package org.lattice.domain.files;

import org.lattice.document.Attachment;
import org.lattice.document.Names;

/** Anyone can type a digest, so bytes are kept and asked for only together with a conversation. */
public record FileId(String conversation, String digest) {
  boolean isValid() {
    return Names.isConversation(conversation) && Attachment.isDigest(digest);
  }
}
