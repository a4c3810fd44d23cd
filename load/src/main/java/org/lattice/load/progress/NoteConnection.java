package org.lattice.load.progress;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.Socket;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A connection that carries one JSON note a line. */
final class NoteConnection implements Closeable {
  /** Clock readings pass every second, so this much silence means that a machine is gone. */
  private static final int SILENCE_MILLIS = 120_000;

  private final Socket socket;
  private final BufferedReader in;

  NoteConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_MILLIS);
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  synchronized void send(Note note) throws IOException {
    socket
        .getOutputStream()
        .write((JsonMapper.shared().writeValueAsString(note) + "\n").getBytes(UTF_8));
  }

  Note receive() throws IOException {
    String text = in.readLine();
    if (text == null) {
      throw new EOFException("the connection closed");
    }
    try {
      return JsonMapper.shared().readValue(text, Note.class);
    } catch (JacksonException e) {
      throw new IOException("not a note", e);
    }
  }

  /** Closing first would fail the other end's next write, before it has read why. */
  void awaitHangUp() throws IOException {
    in.transferTo(Writer.nullWriter());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
