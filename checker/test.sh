#!/usr/bin/env bash
# Lints and tests the checker. It needs flake8 and mypy; the checker itself needs only Python 3.11.
set -euo pipefail
cd "$(dirname "$0")/.."

flake8 --max-line-length 100 --extend-ignore E203 checker benchmarks/*.py examples/*.py
mypy --strict --cache-dir target/mypy-cache checker
python3 -m unittest discover --start-directory checker --top-level-directory .
