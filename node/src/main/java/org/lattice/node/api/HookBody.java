package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.HttpData;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import java.net.URLDecoder;
import java.util.regex.Pattern;
import org.lattice.node.http.HttpException;

/**
 * What is posted to a hook: JSON, or a form whose one field {@code payload} is. Scripts often state
 * the wrong Content-Type, so the body's own beginning says which.
 */
final class HookBody {
  private static final String FIELD = "payload";
  private static final String DASHES = "--";
  private static final Pattern FIRST_FIELD = Pattern.compile("\\w++=");
  private static final Pattern LATER_FIELD = Pattern.compile("}\\s*+&\\w++=[^}]*+$");

  /** It stands for itself, as in the URL standard. */
  private static final Pattern LONE_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  private HookBody() {}

  static String json(String body) {
    if (body.startsWith(DASHES)) {
      return fromParts(body);
    }
    return FIRST_FIELD.matcher(body).lookingAt() ? fromForm(body) : body;
  }

  private static String fromForm(String body) {
    String octets = new String(body.getBytes(UTF_8), ISO_8859_1);
    byte[] decoded =
        URLDecoder.decode(LONE_PERCENT.matcher(octets).replaceAll("%25"), ISO_8859_1)
            .getBytes(ISO_8859_1);
    if (!Utf8.isWellFormed(decoded)) {
      throw HttpException.badRequest("The form's % escapes are not UTF-8. Write a % as %25.");
    }
    String form = new String(decoded, UTF_8);
    if (!form.startsWith(FIELD + "=") || LATER_FIELD.matcher(form).find()) {
      throw otherFields();
    }
    return form.substring(FIELD.length() + 1);
  }

  private static String fromParts(String body) {
    String boundary = body.lines().findFirst().orElseThrow().substring(DASHES.length());
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "/",
            Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
    try {
      request
          .headers()
          .set(HttpHeaderNames.CONTENT_TYPE, "multipart/form-data; boundary=\"" + boundary + "\"");
      return onlyField(
          new HttpPostMultipartRequestDecoder(
              new DefaultHttpDataFactory(/* useDisk= */ false), request, UTF_8));
    } catch (DecoderException | IllegalArgumentException e) {
      throw HttpException.badRequest("The multipart form is malformed.");
    }
  }

  private static String onlyField(HttpPostMultipartRequestDecoder form) {
    try {
      if (form.getBodyHttpDatas().size() == 1
          && form.getBodyHttpData(FIELD) instanceof HttpData field) {
        return field.content().toString(UTF_8);
      }
      throw otherFields();
    } finally {
      form.destroy();
    }
  }

  private static HttpException otherFields() {
    return HttpException.badRequest("A form must have one whole field, payload, and no other.");
  }
}
