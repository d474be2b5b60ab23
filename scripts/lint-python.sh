#!/usr/bin/env bash
# Lints and type-checks all Python files, and checks that python/ installs. Needs the tools in scripts/python-tools.txt on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT

ruff check --no-cache
ruff format --no-cache --check
git ls-files -z '*.py' | xargs -0 mypy --cache-dir "$scratch_directory/cache"

# Outside the repository, only the installed package can supply the example's types.
python -m pip install --quiet --root-user-action ignore --no-index --no-build-isolation --target "$scratch_directory/packages" ./python
cp examples/python/run_job.py "$scratch_directory"
cd "$scratch_directory"
export PYTHONPATH=$scratch_directory/packages
mypy --strict run_job.py
python run_job.py --help >/dev/null
