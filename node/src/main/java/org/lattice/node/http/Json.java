package org.lattice.node.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CaseFormat;
import com.google.protobuf.ByteString;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** JSON as the HTTP APIs speak it: snake_case names, bytes in base64, and no nulls. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              // Its table of names would keep every key that anyone has sent.
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              all -> all.withValueInclusion(JsonInclude.Include.NON_NULL))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          // An attribute given as true would be stored as "true", which no reader takes for "1".
          .withCoercionConfig(
              LogicalType.Textual,
              text -> text.setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          // Otherwise "" and "null" would pass for a number that was left out.
          .withCoercionConfig(
              LogicalType.Integer,
              number ->
                  number
                      .setCoercion(CoercionInputShape.String, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .addModule(
              new SimpleModule()
                  .addSerializer(ByteString.class, new BytesWriter())
                  .addDeserializer(ByteString.class, new BytesReader()))
          .build();

  private Json() {}

  /** Does the slow first use of each type now, so that it does not stall the loop later. */
  public static void prepare(Class<?>... types) {
    for (Class<?> type : types) {
      MAPPER.readerFor(type).readValue(MAPPER.writerFor(type).writeValueAsBytes(null));
    }
  }

  /**
   * A parser for which 2.0 is an integer, and 1.9 is an error rather than 1. So is a repeated key.
   */
  static JsonParser exactParser(String json) {
    return new JsonParserDelegate(
        MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).createParser(json)) {
      @Override
      public int getValueAsInt() {
        requireWhole();
        return super.getValueAsInt();
      }

      @Override
      public long getValueAsLong() {
        requireWhole();
        return super.getValueAsLong();
      }

      private void requireWhole() {
        if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)
            && getDecimalValue().stripTrailingZeros().scale() > 0) {
          throw MismatchedInputException.from(this, Long.class, "not a whole number");
        }
      }
    };
  }

  static String nameOf(String javaName) {
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, javaName);
  }

  private static final class BytesWriter extends ValueSerializer<ByteString> {
    @Override
    public void serialize(ByteString bytes, JsonGenerator out, SerializationContext context) {
      out.writeBinary(bytes.toByteArray());
    }
  }

  private static final class BytesReader extends ValueDeserializer<ByteString> {
    @Override
    public ByteString deserialize(JsonParser in, DeserializationContext context) {
      return ByteString.copyFrom(in.getBinaryValue());
    }
  }
}
