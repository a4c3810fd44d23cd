package org.lattice.trust.pki;

import java.math.BigInteger;

/** A serial number is the time of issue, followed by some bits that tell certificates apart. */
public final class Serials {
  public static final int LOW_BITS = 20;

  private Serials() {}

  public static BigInteger of(long issuedMillis, BigInteger lowBits) {
    return BigInteger.valueOf(issuedMillis).shiftLeft(LOW_BITS).add(lowBits);
  }

  /** 0 for a number that is too long to be one of these. */
  public static long issuedMillis(BigInteger serial) {
    BigInteger millis = serial.shiftRight(LOW_BITS);
    return millis.bitLength() <= 42 ? millis.longValue() : 0;
  }
}
