package org.lattice.load.recording;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import tools.jackson.core.JsonGenerator;

/**
 * Records all that one client sends and receives, apart from its token.
 *
 * @param client names it in the file; several may be signed in as one address
 */
public record ClientRecorder(JsonLines file, LongSupplier micros, String client, String address) {
  public void connected(String node) {
    write("connected", out -> out.writeStringProperty("node", node));
  }

  public void disconnected(String reason) {
    write("disconnected", out -> out.writeStringProperty("reason", reason));
  }

  public void sent(ClientMessage message) {
    ClientMessage shown =
        message.hasHello()
            ? message.toBuilder().setHello(message.getHello().toBuilder().clearToken()).build()
            : message;
    write("sent", out -> writeFields(out, shown));
  }

  public void received(ServerMessage message) {
    write("received", out -> writeFields(out, message));
  }

  public void document(String conversation, long version, ByteString contentHash) {
    write(
        "document",
        out ->
            out.writeStringProperty("conversation", conversation)
                .writeNumberProperty("version", version)
                .writeBinaryProperty("content_hash", contentHash.toByteArray()));
  }

  private void write(String event, Consumer<JsonGenerator> fields) {
    file.write(
        event,
        out ->
            fields.accept(
                out.writeNumberProperty("time_us", micros.getAsLong())
                    .writeStringProperty("client", client)
                    .writeStringProperty("address", address)));
  }

  /** As Protobuf's JSON mapping, but every integer is a number: the protocol's are below 2^53. */
  private static void writeFields(JsonGenerator out, Message message) {
    message
        .getAllFields()
        .forEach(
            (FieldDescriptor field, Object value) -> write(out.writeName(field.getName()), value));
  }

  private static void write(JsonGenerator out, Object value) {
    switch (value) {
      case Message message -> {
        writeFields(out.writeStartObject(), message);
        out.writeEndObject();
      }
      case List<?> list -> {
        out.writeStartArray();
        list.forEach(element -> write(out, element));
        out.writeEndArray();
      }
      case ByteString bytes -> out.writeBinary(bytes.toByteArray());
      case EnumValueDescriptor constant -> out.writeString(constant.getName());
      case Number number -> out.writeNumber(number.longValue());
      case Boolean flag -> out.writeBoolean(flag);
      default -> out.writeString(value.toString());
    }
  }
}
