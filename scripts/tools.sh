# shellcheck shell=bash
# Finds the programs that building and testing need, and installs the missing ones where it may.

say() { printf 'lattice: %s\n' "$*" >&2; }
die() {
  say "$*"
  exit 1
}

# install_package PACKAGE: succeeds only if apt may be used without asking for a password.
install_package() {
  local as_root=()
  command -v apt-get >/dev/null || return 1
  if ((EUID != 0)); then
    sudo -n true 2>/dev/null || return 1
    as_root=(sudo -n)
  fi
  say "installing the package $1"
  local apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  "${apt[@]}" update >&2 || true # One unreachable source should not stop the others.
  "${apt[@]}" install -y --no-install-recommends "$1" >/dev/null
}

# need PROGRAM PACKAGE
need() {
  command -v "$1" >/dev/null || install_package "$2" ||
    die "$1 is missing. Install it (on Debian: sudo apt-get install $2) and try again."
}

find_jdk() {
  local home
  for home in "${JAVA_HOME:-}" "$(readlink -f "$(command -v javac)" 2>/dev/null)" \
    /usr/lib/jvm/* /opt/java/* /opt/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    home=${home%/bin/javac}
    if [[ -x $home/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}

need_jdk() {
  find_jdk || { install_package openjdk-25-jdk-headless && find_jdk; } ||
    die 'JDK 25 is missing. Install openjdk-25-jdk-headless, or unpack Temurin 25 from' \
      'https://adoptium.net and set JAVA_HOME to it.'
}

need_node() {
  need npm npm
  local version
  version=$(node --version)
  printf '%s\n' v20.19.0 "$version" | sort --version-sort --check=quiet ||
    die "Node.js $version is too old to build the web app. Install 20.19 or later from https://nodejs.org."
}
