package org.lattice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.node.launch.Layout;

/** The package's bin/lattice, on the classes under test. */
@Timeout(300)
class LauncherTest {
  @TempDir Path home;

  @BeforeEach
  void install() throws IOException {
    Path bin = Files.createDirectory(home.resolve("bin"));
    Files.copy(
        Path.of("../scripts/run"), bin.resolve("lattice"), StandardCopyOption.COPY_ATTRIBUTES);
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    Path lib = Files.createDirectory(home.resolve("lib"));
    new JarOutputStream(Files.newOutputStream(lib.resolve("lattice-cli-0.jar")), manifest).close();
    for (String name : List.of("server.options", "node.options")) {
      Files.write(
          lib.resolve(name), Resources.toByteArray(Resources.getResource(Layout.class, name)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LC_ALL=C", "", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX"})
  void textAndFileNamesAreKeptWithoutAUsableLocale(String locale) throws Exception {
    String script =
        """
        %s bin/lattice keys init example.org --keys données
        test -f données/root.pem && %<s bin/lattice Büro
        """
            .formatted(locale);
    assertThat(shell(script).fails()).contains("'Büro'");
  }

  @Test
  void anArgumentThatIsNotInTheLocalesEncodingIsRefused() throws Exception {
    assertThat(shell("bin/lattice keys init example.org --keys $'donn\\351es'").fails())
        .contains("is not UTF-8 text");
  }

  @ParameterizedTest
  @CsvSource({
    "-XX:MaxRAM=1g, 260, has 1024 MiB of memory",
    "-XX:MaxRAM=2g -Xmx1536m, 1024, beside its heap of 1536 MiB",
    "-XX:MaxRAM=2g, 520, keys",
    "-XX:MaxRAM=4g -Xmx600m, 400, keys",
    "-XX:MaxRAM=4g, 1024, keys"
  })
  void aNodeFitsItsMemoryOrRefusesToStart(String options, long firstHeapMib, String cause)
      throws Exception {
    // Without keys, a node that has the memory ends at its next step.
    Files.writeString(
        home.resolve("node.toml"),
        """
        domain = "a.test"
        node = 0
        data = "data"
        relay = "127.0.0.1:1"
        tls = false
        nodes = [{ url = "http://127.0.0.1:2", address = "127.0.0.1:3" }]
        """);
    String all = options + " -XX:-AlwaysPreTouch -Xlog:gc+init";
    assertThat(shell("LATTICE_JAVA_OPTS='" + all + "' bin/lattice node node.toml").fails())
        .contains("Initial Capacity: " + firstHeapMib + "M")
        .containsPattern("lattice: .*" + cause);
  }

  @Test
  void theDirectoryCommandTakesTheNodesPropertiesButNotTheirHeap() throws Exception {
    String script =
        """
        export JDK_JAVA_OPTIONS=-XshowSettings:properties
        LATTICE_JAVA_OPTS='-Xmx1k -Djavax.net.ssl.trustStore=ours' bin/lattice directory --help
        """;

    assertThat(shell(script).succeeds()).contains("javax.net.ssl.trustStore = ours");
  }

  /** The script is a file, so that this JVM's own locale cannot garble it. */
  private Run shell(String script) throws Exception {
    Files.writeString(home.resolve("script"), script + "\nstatus=$?; rm -rf donn*; exit $status");
    var builder =
        new ProcessBuilder("bash", "script").directory(home.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output);
  }
}
