#!/usr/bin/env bash
# Prints LICENSE, README.md, CHANGELOG.md, docs/ and every file that they reach through relative links. Fails on a broken link.
set -euo pipefail

cd "$(dirname "$0")/.."
declare -A is_listed
queue=(LICENSE README.md CHANGELOG.md docs)
for ((index = 0; index < ${#queue[@]}; index++)); do
	path=${queue[index]}
	if [[ -n ${is_listed[$path]:-} ]]; then
		continue
	fi
	is_listed[$path]=1
	if [[ -d $path ]]; then
		mapfile -t -O "${#queue[@]}" queue < <(git ls-files -- "$path")
		continue
	fi
	echo "$path"
	if [[ $path == *.md ]]; then
		while read -r link; do
			target=$(realpath -m --relative-to=. "$(dirname "$path")/$link")
			if [[ ! -e $target || $target == ../* ]]; then
				echo "$path links to $link, which is not in the repository" >&2
				exit 1
			fi
			queue+=("$target")
		done < <(grep -oP '\]\(\K(?![a-z]+:)[^)#\s]+' "$path")
	fi
done
