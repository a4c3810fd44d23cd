package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;

/** Argument checks shared by the value types. Their messages never quote users' text. */
final class Valid {
  private Valid() {}

  static void integer(String what, long value, long least) {
    if (value < least || value > Limits.MAX_INTEGER) {
      throw new IllegalArgumentException(what + " must be " + least + " to 2^53 - 1");
    }
  }

  static void address(String address) {
    checkArgument(Names.isAddress(address), "an address must be a lower-case name@domain");
  }

  static void participant(String address) {
    if (!Group.isAddress(address)) {
      address(address);
    }
  }

  /** Returns the length in UTF-8, which has no form for half a surrogate pair. */
  static int text(String text) {
    try {
      return Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("text holds half a surrogate pair", e);
    }
  }

  /** Returns the length of the key and the value in UTF-8. */
  static int attribute(String key, String value) {
    if (Controls.isKey(key)) {
      checkArgument(
          Controls.isValid(key, value),
          "a control is !lock.ID, !ban.ADDRESS, !invite, !everyone, !title or !summary, set to 1 or to nothing, or !retention, set to from 1 to 36500 days");
      return key.length() + value.length();
    }
    checkArgument(
        Names.isWord(key, 0, Limits.ATTRIBUTE_KEY_BYTES),
        "an attribute key must be 1 to %s of A-Z a-z 0-9 . _ -",
        Limits.ATTRIBUTE_KEY_BYTES);
    int valueBytes = text(value);
    checkArgument(
        valueBytes <= Limits.ATTRIBUTE_VALUE_BYTES,
        "an attribute value may have at most %s bytes",
        Limits.ATTRIBUTE_VALUE_BYTES);
    return key.length() + valueBytes;
  }
}
