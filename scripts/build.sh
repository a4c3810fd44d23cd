# shellcheck shell=bash disable=SC2154 # ./lattice sets root and built.
# Builds the Java code and the web app, each only when its sources have changed.

# fingerprint PATH...: a hash of the names and contents of the files there.
fingerprint() {
  find "$@" \( -name node_modules -o -name dist -o -name generated -o -name test-output \) -prune -o -type f -print0 |
    sort -z | xargs -0 sha256sum | sha256sum | cut -c1-16
}

version() {
  sed -n 's|^  <version>\(.*\)</version>|\1|p' "$root/pom.xml"
}

# locked COMMAND...: two commands started together must not build over each other.
locked() {
  mkdir -p "$built"
  (
    flock 9
    cd "$root" || exit
    "$@" 9>&-
  ) 9>"$built/build.lock"
}

# Two modules may download one file at once, and Maven 3.8 then trips over the partial file that
# they share. Without resumption, each has its own.
maven() {
  need mvn maven
  MAVEN_OPTS="-Djansi.noreset=true --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED ${MAVEN_OPTS:-}" \
    mvn -B -ntp -Daether.connector.resumeDownloads=false "$@"
}

# unpack_libraries LIB TARGET: the jars' native libraries for Linux on x86-64. Each jar would
# otherwise unpack its own into the temporary folder, which may not allow execution.
unpack_libraries() {
  local jar
  rm -rf "$2"
  for jar in "$1"/{*-linux-x86_64,zstd-jni-*}.jar; do
    "$JAVA_HOME/bin/jar" --list --file "$jar" | grep -E '^(META-INF/native|com|linux/amd64)/.*\.so$' |
      xargs "$JAVA_HOME/bin/jar" --extract --dir "$2/paths" --file "$jar"
  done
  find "$2/paths" -name '*.so' -exec mv -t "$2" {} +
}

# Each build gets its own folder, laid out as the package is, so that building again does not
# change the jars under a running node.
install_folder() {
  echo "$built/install/$(fingerprint pom.xml ./*/pom.xml ./*/src/main scripts/run scripts/build.sh)"
}

build_java() {
  local install
  install=$(install_folder)
  if [[ ! -e $install/bin/lattice ]]; then
    say 'building the server'
    maven -q -T1C package -Dmaven.test.skip -pl cli -am >&2
  fi
  install_java "$install"
}

# install_java FOLDER: makes the current build of the jars that Maven has packaged.
install_java() {
  local install=$1 jars jar library shared
  if [[ ! -e $install/bin/lattice ]]; then
    mkdir -p "$install"/{bin,lib}
    IFS=: read -ra jars <<<"$(<cli/target/classpath)"
    cp -f --remove-destination "cli/target/lattice-cli-$(version).jar" \
      node/src/main/resources/org/lattice/node/launch/*.options "$install/lib"
    for jar in "${jars[@]}"; do
      case ${jar##*/} in
        lattice-*) cp -f "$jar" "$install/lib" ;;
        *) ln -sf "$jar" "$install/lib" ;;
      esac
    done
    unpack_libraries "$install/lib" "$built/unpacked"
    for library in platform/target/native/*linux64.so "$built"/unpacked/*.so; do
      # Netty reads the name of the file behind the link.
      shared=$built/libraries/$(fingerprint "$library")/${library##*/}
      [[ -e $shared ]] || install -D "$library" "$shared"
      ln -sf "$shared" "$install/lib/${library##*/}"
    done
    ln -sfn ../../../web/dist "$install/web"
    cp scripts/run "$install/bin/lattice"
    find "$built/install" -mindepth 1 -maxdepth 1 -mtime +1 -not -path "$install" -exec rm -r {} +
  fi
  ln -sfn "install/${install##*/}" "$built/current"
}

# unless_unchanged RESULT FINGERPRINT COMMAND...: runs the command, unless RESULT came from the
# same sources.
unless_unchanged() {
  local stamp=$built/${1//\//-}.fingerprint
  if [[ ! -e $1 || $(cat "$stamp" 2>/dev/null) != "$2" ]]; then
    need_node
    say "building $1"
    "${@:3}" >&2
    echo "$2" >"$stamp"
  fi
}

build_web() {
  unless_unchanged web/node_modules "$(fingerprint web/package*.json)" \
    npm --prefix web ci --no-audit --no-fund --loglevel=error
  unless_unchanged web/dist "$(fingerprint web ./*/src/main/protobuf)" \
    npm --prefix web run --silent build -- --logLevel warn
}

# make_package FOLDER: an archive of the current build, with its links followed.
make_package() {
  local name stage jar
  name=lattice-$(version)
  stage=$built/package/$name
  rm -rf "$stage"
  mkdir -p "$stage/licenses" "$1"
  cp -RL "$built/current/." "$root"/{LICENSE,NOTICE,README.md,CHANGELOG.md,docs,examples,packaging/.} "$stage"
  # packaging/licenses has the texts that the jars lack.
  for jar in "$stage"/lib/*.jar; do
    "$JAVA_HOME/bin/jar" --list --file "$jar" | { grep -iE '^META-INF/.*(licen[cs]e|notice)[^/]*$' || true; } |
      xargs -r "$JAVA_HOME/bin/jar" --extract --dir "$stage/licenses/$(basename "$jar" .jar)" --file "$jar"
  done
  # The web app is one bundle, which must carry its libraries' licences with it.
  npm --prefix "$root/web" ls --omit=dev --all --parseable | tail -n +2 | while read -r library; do
    find "$library" -maxdepth 1 -iname 'licen[cs]e*' -exec cp {} "$stage/licenses/npm-${library##*/}.txt" \;
  done
  tar --create --use-compress-program='gzip --fast' --owner=0 --group=0 --sort=name --file "$1/$name.tar.gz" -C "$stage/.." "$name"
  rm -r "$stage"
  echo "$1/$name.tar.gz"
}

# make_java_client FOLDER: a Maven repository with the Java client.
make_java_client() {
  local folder=$1
  mkdir -p "$folder"
  # Naming the goals leaves out `install`, which would write to the user's own repository.
  maven -q -T1C -pl client -am -Dmaven.test.skip -DaltDeploymentRepository="lattice::file:$folder/maven" \
    package source:jar-no-fork javadoc:jar deploy:deploy >&2
  echo "$folder/maven"
}

# make_typescript_client FOLDER: the TypeScript client's npm package.
make_typescript_client() {
  local folder=$1
  mkdir -p "$folder"
  need_node
  npm --prefix "$root/web" run --silent build:client >&2
  cp "$root/LICENSE" "$root/web/client-package/dist"
  echo "$folder/$(npm pack --silent --pack-destination "$folder" "$root/web/client-package")"
}
