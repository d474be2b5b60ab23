#!/usr/bin/env bash
# Checks that `ceres demo` passes outside the checkout, both from `go install` in a fresh clone of
# HEAD and from this platform's archive of scripts/release.sh.
# Usage: scripts/check-install.sh [RELEASE_DIRECTORY]     (default: dist)
set -euo pipefail

repository_root=$(cd "$(dirname "$0")/.." && pwd)
release_directory=$(realpath "${1:-$repository_root/dist}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir archive installed home

git clone --quiet "$repository_root" clone
CGO_ENABLED=0 GOBIN=$work_directory/installed go -C clone install ./cmd/ceres
rm -rf clone

(cd "$release_directory" && sha256sum --check --quiet SHA256SUMS)
archive=$(grep -o "ceres-.*-$(go env GOOS)-$(go env GOARCH)\.tar\.gz$" "$release_directory/SHA256SUMS")
tar -xzf "$release_directory/$archive" -C archive --strip-components=1

[[ $archive == ceres-$(archive/ceres version | cut -d' ' -f2)-* ]]
echo "ok    the archive's binary reports the archive's version"
"$repository_root/scripts/list-documents.sh" | (cd archive && xargs -d '\n' ls >/dev/null)
echo "ok    the archive holds every linked document"

for origin in installed archive; do
	# With an empty environment and home directory, the demo has neither Go nor a cache.
	env -i -C home HOME="$work_directory/home" "$work_directory/$origin/ceres" demo
	echo "ok    ceres demo from the $origin binary"
done
