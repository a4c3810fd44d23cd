package org.lattice.cli.trust;

import org.lattice.domain.text.Spellings;
import picocli.CommandLine.ITypeConverter;

/** Takes a domain's name in any of its spellings. */
final class DomainName implements ITypeConverter<String> {
  @Override
  public String convert(String typed) {
    return Spellings.domain(typed);
  }
}
