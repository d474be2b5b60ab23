#!/usr/bin/env bash
# Builds one archive for each platform in scripts/platforms.txt, and SHA256SUMS. Needs Go, GNU tar and zip.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY [VERSION]]     (defaults: dist, and `git describe`)
set -euo pipefail

repository_root=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath -m "${1:-$repository_root/dist}")
cd "$repository_root"
version=${2:-$(git describe --tags --always --dirty)}
if [[ ! $version =~ ^[A-Za-z0-9._+-]+$ ]]; then
	echo "VERSION is \"$version\"; expected only letters, digits and . _ + -" >&2
	exit 2
fi
commit_time=$(git log -1 --format=%ct)
documents=$(scripts/list-documents.sh)

# ARMv6 includes the Raspberry Pi 1 and Zero. TZ and umask make the archives reproducible.
export CGO_ENABLED=0 GOARM=6 TZ=UTC LC_ALL=C
umask 022
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# Prints the licence and notice files of Go and of each module linked for $GOOS and $GOARCH.
print_third_party_licenses() {
	local module directory
	{
		echo "go $(go env GOROOT)"
		go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/ceres | sort -u
	} | while read -r module directory; do
		printf '\n======== %s ========\n\n' "$module"
		find "$directory/" -maxdepth 1 -type f -regextype egrep -iregex '.*/((un)?licen[cs]e|copying|notice)[^/]*' -print0 |
			sort -z | xargs -0 -r cat
	done
}

mkdir -p "$output_directory"
archives=()
while read -r GOOS GOARCH; do
	export GOOS GOARCH
	name=ceres-$version-$GOOS-$GOARCH
	contents=$staging_directory/$name
	go build -trimpath -ldflags="-s -w -X cepheid.example/ceres/internal/version.release=$version" -o "$contents/" ./cmd/ceres
	xargs -d '\n' cp --parents -t "$contents" <<<"$documents"
	print_third_party_licenses >"$contents/THIRD_PARTY_LICENSES"
	if [[ $GOOS == linux ]]; then
		cp packaging/ceres.service "$contents"
	fi
	find "$contents" -exec touch -d "@$commit_time" {} +

	if [[ $GOOS == windows ]]; then
		archive=$name.zip
		(cd "$staging_directory" && find "$name" | sort | zip -qX "$archive" -@)
	else
		archive=$name.tar.gz
		tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner -czf "$staging_directory/$archive" "$name"
	fi
	mv "$staging_directory/$archive" "$output_directory"
	archives+=("$archive")
done <scripts/platforms.txt

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
