package org.lattice.trust.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value read from files, which is replaced whole when they change, or not at all. */
final class Watched<T> {
  interface Reader<T> {
    T read(@Nullable T previous) throws KeysException;
  }

  private record Stamp(@Nullable Object inode, long size, FileTime modified) {}

  private final List<Path> files;
  private final Reader<T> reader;
  private List<Stamp> stamps;
  private volatile T value;

  Watched(List<Path> files, Reader<T> reader) throws KeysException {
    this.files = files;
    this.reader = reader;
    stamps = stamps(files);
    value = reader.read(null);
  }

  T get() {
    return value;
  }

  /** Returns whether the files had changed. Throws on every call for as long as one is bad. */
  synchronized boolean reload() throws KeysException {
    List<Stamp> current = stamps(files); // Before reading, so that no change is missed.
    if (current.equals(stamps)) {
      return false;
    }
    value = reader.read(value);
    stamps = current;
    return true;
  }

  private static List<Stamp> stamps(List<Path> files) throws KeysException {
    List<Stamp> stamps = new ArrayList<>();
    for (Path file : files) {
      try {
        BasicFileAttributes read = Files.readAttributes(file, BasicFileAttributes.class);
        stamps.add(new Stamp(read.fileKey(), read.size(), read.lastModifiedTime()));
      } catch (IOException e) {
        throw TextFiles.failure("read", file, e);
      }
    }
    return stamps;
  }
}
