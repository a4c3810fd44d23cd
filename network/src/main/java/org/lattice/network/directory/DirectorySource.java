package org.lattice.network.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.cert.CertPathBuilderException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.folder.Directories;
import org.lattice.trust.proto.DirectoryProto.Directory;

/** The web server that has a federation's directory. Nothing that it says is trusted unsigned. */
public final class DirectorySource {
  private static final int TIMEOUT_SECONDS = 45;

  private final URI url;
  private @Nullable Tagged last;

  private record Tagged(String etag, Signed file) {}

  /** A file, and what it says. */
  record Signed(String text, Directory directory) {
    static Signed open(String source, String text) throws IOException {
      return new Signed(text, Directories.open(source, text));
    }
  }

  public DirectorySource(URI url) {
    this.url = url;
  }

  URI url() {
    return url;
  }

  /** As {@link Directories#open}. A file that has not changed is not sent again. */
  public Directory fetch() throws IOException {
    return fetchSigned().directory();
  }

  Signed fetchSigned() throws IOException {
    if (url.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new IOException(url + " is not an http or https address");
    }
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    if (last != null) {
      request.header("If-None-Match", last.etag());
    }
    HttpResponse<String> response = send(request.build());
    if (last != null && response.statusCode() == 304) {
      return last.file();
    }
    if (response.statusCode() != 200) {
      // A redirect would let the server aim every node at that node's own network.
      String moved =
          response.headers().firstValue("Location").map(to -> ", and points to " + to).orElse("");
      throw new IOException(url + " answered " + response.statusCode() + moved);
    }
    Signed file = Signed.open(url.toString(), response.body());
    last = response.headers().firstValue("ETag").map(tag -> new Tagged(tag, file)).orElse(null);
    return file;
  }

  private HttpResponse<String> send(HttpRequest request) throws IOException {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      var body = BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), Directories.MAX_BYTES);
      return http.sendAsync(request, body).get(TIMEOUT_SECONDS, SECONDS);
    } catch (ExecutionException e) {
      throw new IOException("cannot fetch " + url + ": " + reason(e), e);
    } catch (TimeoutException e) {
      throw new IOException("cannot fetch " + url + " within " + TIMEOUT_SECONDS + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while fetching " + url, e);
    } finally {
      http.shutdownNow();
    }
  }

  private static @Nullable String reason(ExecutionException failure) {
    Throwable root = Throwables.getRootCause(failure);
    if (root instanceof CertPathBuilderException) {
      return "its certificate is from an authority that is not trusted here; put"
          + " -Djavax.net.ssl.trustStore into LATTICE_JAVA_OPTS";
    }
    return failure.getCause() instanceof ConnectException ? "cannot connect" : root.getMessage();
  }
}
