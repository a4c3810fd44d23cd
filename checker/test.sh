#!/usr/bin/env bash
# Lints and tests the checker. The linters are installed into target/; the checker itself needs none.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=target/checker-tools
[[ -x $tools/bin/pip ]] || python3 -m venv "$tools"
"$tools/bin/pip" install --quiet --disable-pip-version-check -r checker/requirements-dev.txt
"$tools/bin/ruff" format --no-cache --check checker
"$tools/bin/ruff" check --no-cache checker
"$tools/bin/mypy" --strict --cache-dir "$tools/mypy-cache" checker
python3 -m unittest discover --start-directory checker --top-level-directory .
