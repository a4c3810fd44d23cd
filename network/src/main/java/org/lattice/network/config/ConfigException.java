package org.lattice.network.config;

/** A mistake in a configuration file. The message names the file, the line and the cause. */
public final class ConfigException extends Exception {
  public ConfigException(String message) {
    super(message);
  }
}
