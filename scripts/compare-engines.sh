#!/usr/bin/env bash
# Runs generated WebAssembly functions as amd64, arm64 and 386 workers do, and compares the results
# with those of the 64-bit interpreter. It also runs the known miscompilations on each.
#
# Needs an amd64 Linux machine and Debian's qemu-user-static.
# Usage: scripts/compare-engines.sh [FUNCTION_COUNT [TEST_FLAG...]]     (default: 10000; see engines_test.go for the flags)
set -euo pipefail
cd "$(dirname "$0")/../internal/node/sandbox"

scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT

declare -A launchers=([amd64]=env [386]=env [arm64]=qemu-aarch64-static)
exit_code=0
# The first run writes the reference. The settings are those of scripts/release.sh, which shares the build cache.
for architecture in amd64 386 arm64; do
	CGO_ENABLED=0 GOARM=6 GOARCH=$architecture go test -trimpath -exec "${launchers[$architecture]}" -timeout 0 -count 1 -v \
		-run '^(TestEnginesAgree|TestMiscompiledInstructions|TestBitmaskUnderRegisterPressure|TestHugeAlignmentIsRefused|TestVectorReplacementsAgreeOnBoundaryValues)$' . \
		-args -functions "${1:-10000}" -reference "$scratch_directory/reference" "${@:2}" || exit_code=1
done
exit "$exit_code"
