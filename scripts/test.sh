# shellcheck shell=bash disable=SC2154 # ./lattice sets root and built.
# `lattice test` and `lattice check`: build once, then run suites side by side.

# Their tests take minutes, and each depends on the one before, so one Maven would run them in turn.
slow_modules=(simulation node cli load)

# side_by_side MOST SUITE...: runs each function `suite_NAME`, in that order and so many at once.
# Prints each one's time when it ends.
side_by_side() {
  local most=$1 name
  shift
  for name; do
    while (($(jobs -pr | wc -l) >= most)); do wait -n; done
    timed "$name" &
  done
  wait
}

# Ends with the output of the suites that have failed, if any have.
end_if_failed() {
  local mark failed=()
  for mark in "$built"/suites/*.FAILED; do
    [[ -e $mark ]] || continue
    cat "${mark%.FAILED}.log"
    failed+=("$(basename "$mark" .FAILED)")
  done
  ((${#failed[@]} > 0)) || return 0
  # Whoever sees only the end of a long output still learns which tests failed.
  for mark in "${failed[@]}"; do
    grep -aE -m8 -A1 ' FAIL |^FAILED|<<< (FAILURE|ERROR)' "$built/suites/$mark.log" | cut -c-300 || true
  done
  die "tests or checks failed: ${failed[*]}"
}

timed() {
  local began=$SECONDS outcome=passed
  # As a condition, the suite itself would go on after a command that fails.
  "suite_$1" >"$built/suites/$1.log" 2>&1 </dev/null &
  wait $! || outcome=FAILED
  touch "$built/suites/$1.$outcome"
  say "$1 $outcome in $((SECONDS - began)) s, at $SECONDS s"
}

suite_lint() {
  shellcheck -x lattice .ci/run scripts/* examples/*.sh checker/test.sh tests/system/{check,release}
  maven -q -T1C spotless:check
  checker/test.sh
}

suite_compile() {
  maven -T1C --fail-at-end package -DskipTests # With -q, Maven hides the warning that fails it.
  local install
  install=$(install_folder)
  install_java "$install"
}

suite_web() {
  build_web
  npm --prefix web run check
  npm --prefix web test
  npm --prefix benchmarks/peers ci --no-audit --no-fund --loglevel=error
  npm --prefix benchmarks/peers run check
  tests/system/check
}

suite_compile_with_client() {
  suite_compile
  make_java_client "$built/suites/clients"
}

suite_web_with_client() {
  build_web
  make_typescript_client "$built/suites/clients"
  touch "$built/suites/web.built"
  suite_web
}

suite_releases() {
  tests/system/release 0.3.0
  tests/system/release 0.5.0
  tests/system/release 0.6.0
}

# surefire OPTION...: runs tests that have been compiled, and changes none of the build's files.
# Maven needs the phase `compile` to find the other modules' classes.
surefire() {
  maven -Dmaven.main.skip -Dmaven.resources.skip -Dprotobuf.skip -Dmdep.skip "$@" compile surefire:test
}

# test_module MODULE: without the tests of the modules that it needs.
test_module() {
  local classes=$built/suites/$1.classes
  find "$1/src/test/java" -name '*Test.java' -printf '%P\n' >"$classes"
  surefire -pl "$1" -am -Dsurefire.includesFile="$classes" -Dlattice.package="$archive"
}

suite_simulation() { test_module simulation; }
suite_node() { test_module node; }
suite_load() { test_module load; }
suite_cli() { test_module cli; }

suite_libraries() {
  surefire -T1C --fail-at-end -pl "$(IFS=, && echo "${slow_modules[*]/#/!}")"
}

suite_seeds() {
  "$built/current/bin/lattice" simulate --seeds 100
}

suite_browser() {
  cd web && npx vitest run --project browser
}

suite_system() {
  LATTICE=$built/current/bin/lattice tests/system/run --quick
}

suite_clients() {
  timeout 900 scripts/test-clients "$built/suites/clients"
}

prepare_suites() {
  cd "$root" || exit
  for program in shellcheck python3 flake8 mypy; do need "$program" "$program"; done
  need mvn maven
  need_node
  rm -rf "$built/suites"
  mkdir -p "$built/suites"
}

run_check() {
  prepare_suites
  locked side_by_side 3 compile web lint
  end_if_failed
  side_by_side 2 libraries seeds
  end_if_failed
  say 'the check passed'
}

run_tests() {
  prepare_suites
  for program in chromium curl jq openssl; do need "$program" "$program"; done
  need prometheus-alertmanager prometheus-alertmanager
  for proxy in nginx haproxy; do need "/usr/sbin/$proxy" "$proxy"; done
  locked side_by_side 4 compile_with_client web_with_client releases lint
  # A linter's complaint need not keep the tests from running.
  [[ -e $built/suites/compile_with_client.passed && -e $built/suites/web.built ]] || end_if_failed
  archive=$(make_package "$built")
  # A suite keeps up to ten cores busy and can take 40 GiB. The longest come first.
  local cores
  cores=$(nproc)
  side_by_side $((cores < 30 ? 2 : 3)) browser "${slow_modules[@]}" system libraries clients
  end_if_failed
  say "all tests and checks passed. Their output is in $built/suites"
}
