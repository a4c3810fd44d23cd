package org.lattice.cli.operate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;

class PasswordInputTest {
  private static String read(String text, Charset charset) throws IOException {
    return AccountsCommand.readPassword(new ByteArrayInputStream(text.getBytes(charset)));
  }

  @Test
  void aPasswordIsReadAsWrittenOrNotAtAll() throws IOException {
    assertThat(read("\uFEFFgrüße aus Köln\r\n", UTF_8)).isEqualTo("grüße aus Köln");
    assertThatThrownBy(() -> read("grüße aus Köln\n", ISO_8859_1)).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> read("a password\n", UTF_16)).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> read("a password\n", UTF_16LE)).hasMessageContaining("UTF-8");
  }
}
