#!/usr/bin/env bash
# Runs the golangci-lint version pinned in tools/go.mod on packages of the current module.
# Usage: scripts/lint.sh [GOLANGCI_LINT_FLAG...] [PACKAGE...]     (default package: ./...)
set -euo pipefail

repository_root=$(cd "$(dirname "$0")/.." && pwd)
# The linter runs on this machine even if GOOS and GOARCH select another platform to lint.
linter=$(GOOS='' GOARCH='' go -C "$repository_root/tools" tool -n golangci-lint)
exec "$linter" run --config "$repository_root/.golangci.yml" "$@"
