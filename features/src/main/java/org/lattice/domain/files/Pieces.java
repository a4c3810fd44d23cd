package org.lattice.domain.files;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** The bytes of one file, which come no faster than they are asked for. */
public interface Pieces {
  /** Empty at the end. It may complete on any thread, and is not called again until it has. */
  CompletableFuture<ByteString> next();
}
