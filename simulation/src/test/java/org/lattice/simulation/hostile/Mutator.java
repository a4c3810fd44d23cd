package org.lattice.simulation.hostile;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.lattice.document.proto.DocumentProto;
import org.lattice.protocol.proto.FederationProto;

/**
 * Changes one thing in a message, at any depth, also inside bytes that hold another message. The
 * result still parses, so it reaches the logic behind the parser.
 */
final class Mutator {
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          3L,
          -1L,
          2_000_000_000L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          1L << 32,
          (1L << 53) - 1,
          1L << 53,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private static final List<String> ODD_TEXTS =
      List.of("", "/", "@", "\0", "a.test", "a.test/", "a.test/\0", "@a.test", "é/é", "\n", "#");

  private static final Map<String, Message> EMBEDDED =
      Map.of(
          "segments", FederationProto.Segment.getDefaultInstance(),
          "run", FederationProto.Run.getDefaultInstance(),
          "entry", DocumentProto.Entry.getDefaultInstance(),
          "delta", DocumentProto.Delta.getDefaultInstance());

  private final SplittableRandom random;
  private final List<String> names;

  /** {@code names} are conversations and addresses that exist. */
  Mutator(SplittableRandom random, List<String> names) {
    this.random = random;
    this.names = names;
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Makes one change or a few. */
  <B extends Message.Builder> B mutate(B builder) {
    do {
      once(builder);
    } while (random.nextInt(3) == 0);
    return builder;
  }

  private void once(Message.Builder builder) {
    if (random.nextInt(60) == 0) {
      var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(noise()).build();
      builder.setUnknownFields(UnknownFieldSet.newBuilder().addField(99, field).build());
      return;
    }
    List<FieldDescriptor> present = List.copyOf(builder.getAllFields().keySet());
    boolean any = present.isEmpty() || random.nextInt(6) == 0;
    FieldDescriptor field = oneOf(any ? builder.getDescriptorForType().getFields() : present);
    if (random.nextInt(12) == 0) {
      builder.clearField(field);
    } else if (field.isRepeated()) {
      builder.setField(field, list(builder, field));
    } else {
      builder.setField(field, value(field, builder.getField(field)));
    }
  }

  private List<Object> list(Message.Builder builder, FieldDescriptor field) {
    List<Object> items = new ArrayList<>((List<?>) builder.getField(field));
    if (items.isEmpty()) {
      items.add(
          switch (field.getJavaType()) {
            case MESSAGE -> builder.newBuilderForField(field).build();
            case STRING -> "";
            case INT -> 0;
            case LONG -> 0L;
            default -> ByteString.EMPTY;
          });
    }
    int at = random.nextInt(items.size());
    switch (random.nextInt(12)) {
      case 0 -> Collections.reverse(items);
      case 1 -> items.remove(at);
      case 2 -> {
        boolean small = items.get(at) instanceof Message item && item.getSerializedSize() < 200;
        int copies = small && random.nextInt(20) == 0 ? 3000 : 2;
        items.addAll(Collections.nCopies(copies, items.get(at)));
      }
      default -> items.set(at, value(field, items.get(at)));
    }
    return items;
  }

  private Object value(FieldDescriptor field, Object old) {
    return switch (old) {
      case Message message -> {
        Message.Builder builder = message.toBuilder();
        once(builder);
        yield builder.build();
      }
      case Long number -> number(number);
      case Integer number -> (int) number(number);
      case Boolean flag -> !flag;
      case String text -> text(text);
      case ByteString bytes -> bytes(field, bytes);
      default -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(-1, 6));
    };
  }

  private long number(long old) {
    return random.nextBoolean() ? oneOf(NUMBERS) : old + random.nextInt(-3, 4);
  }

  private String text(String old) {
    return switch (random.nextInt(8)) {
      case 0 -> old + "x".repeat(oneOf(List.of(1, 300, 10_000)));
      case 1, 2, 3 -> oneOf(ODD_TEXTS);
      default -> oneOf(names);
    };
  }

  private ByteString bytes(FieldDescriptor field, ByteString old) {
    Message embedded = EMBEDDED.get(field.getName());
    if (embedded != null && random.nextInt(10) > 0) {
      try {
        return ((Message) value(field, embedded.getParserForType().parseFrom(old))).toByteString();
      } catch (InvalidProtocolBufferException e) {
        return old;
      }
    }
    if (field.getName().equals("zstd_run") && random.nextBoolean()) {
      return ByteString.copyFrom(Zstd.compress(new byte[1 << random.nextInt(24)]));
    }
    if (old.isEmpty() || random.nextInt(3) == 0) {
      return noise();
    }
    byte[] changed = old.toByteArray();
    changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return ByteString.copyFrom(changed, 0, changed.length - random.nextInt(2));
  }

  private ByteString noise() {
    byte[] noise = new byte[oneOf(List.of(0, 1, 16, 32, 64, 1000, 20_000))];
    random.nextBytes(noise);
    return ByteString.copyFrom(noise);
  }
}
