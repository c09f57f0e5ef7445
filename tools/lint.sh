#!/bin/bash
# Runs the formatter check and the linters. It needs the release build's generated headers.
set -euo pipefail
cd "$(dirname "$0")/.."

git ls-files '*.cpp' '*.hpp' | xargs clang-format-19 --dry-run --Werror
git ls-files '*.py' | xargs /usr/bin/python3 -m flake8
git ls-files '*.py' ':!tests' | xargs --no-run-if-empty /usr/bin/python3 -m mypy
git ls-files '*.cpp' | xargs --max-args=1 --max-procs="$(nproc)" \
  clang-tidy-19 -p build/release --quiet --extra-arg=-fno-caret-diagnostics
