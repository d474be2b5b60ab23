#!/usr/bin/env bash
# Runs the linux amd64, arm64 and arm archives of scripts/release.sh in one mesh, the ARM builds under
# qemu-user. Each ARM build takes a turn as the only worker.
#
# Needs an amd64 machine with Linux 6.7 or later, and Debian's qemu-user-binfmt, iproute2 and jq.
# Usage: scripts/check-arm.sh [RELEASE_DIRECTORY]     (default: dist)
set -euo pipefail

# A node starts its own binary as the executor, so the kernel must know the emulators. They are
# registered in a private binfmt_misc instance. The nodes get a private network, and end with the script.
if (($$ != 1)); then
	exec unshare --map-root-user --net --pid --mount-proc --kill-child bash "$0" "$@"
fi
mount -t binfmt_misc none /proc/sys/fs/binfmt_misc
cat /usr/lib/binfmt.d/qemu-aarch64.conf >/proc/sys/fs/binfmt_misc/register
cat /usr/lib/binfmt.d/qemu-arm.conf >/proc/sys/fs/binfmt_misc/register
ip link set lo up

release_directory=$(realpath "${1:-$(dirname "$0")/../dist}")
work_directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$work_directory"' EXIT
trap 'exit 130' INT TERM
cd "$work_directory"

architectures=(amd64 arm64 arm)
declare -A mesh_ports=([amd64]=7401 [arm64]=7402 [arm]=7403) process_ids

report_failure() {
	tail -n 20 -- *.log >&2
	echo "FAIL  $1" >&2
	exit 1
}

# Runs a ceres command with the binary and the data directory of one architecture.
run_ceres() {
	CERES_DATA_DIR=data/$1 CERES_TIMEOUT=60s "bin/$1/ceres" "${@:2}"
}

start_node() {
	local architecture=$1 worker_count=$2
	"bin/$architecture/ceres" node --data-dir "data/$architecture" --invite-file invite --no-discovery --api 127.0.0.1:0 \
		--listen "127.0.0.1:${mesh_ports[$architecture]}" --peer "127.0.0.1:${mesh_ports[amd64]}" \
		--workers "$worker_count" 2>>"$architecture.log" &
	process_ids[$architecture]=$!
}

kill_node() {
	kill -KILL "${process_ids[$1]}"
	wait "${process_ids[$1]}" 2>/dev/null || true
}

wait_until_ready() {
	local architecture deadline=$((SECONDS + 120))
	for architecture in "${architectures[@]}"; do
		until [[ $(run_ceres "$architecture" status --json 2>/dev/null | jq '.ready and .member_count == 3') == true ]]; do
			((SECONDS < deadline)) || report_failure "the $architecture node is not a ready member of 3 within 120 s"
			sleep 0.5
		done
	done
}

# Submits PROGRAM with the input file of the same name through SUBMITTER, and expects the output of
# the amd64 sandbox, from the device of WORKER, with the same outcome on each READER.
check_job() {
	local program=$1 submitter=$2 worker=$3 readers=("${@:4}") reader outcome
	local id=$program/$submitter/${#readers[@]}
	run_ceres "$submitter" run "$program" "$program.input" --id "$id" >output || report_failure "job $id failed"
	cmp output "$program.expected" || report_failure "job $id has another output than on amd64"
	outcome=$(run_ceres "$submitter" get "$id" --json | jq -cS .outcome)
	[[ $(jq .worker <<<"$outcome") == "$(run_ceres "$worker" status --json | jq .device_id)" ]] ||
		report_failure "job $id did not run on the $worker node"
	for reader in "${readers[@]}"; do
		[[ $(run_ceres "$reader" get "$id" --json | jq -cS .outcome) == "$outcome" ]] ||
			report_failure "job $id has another outcome on the $reader node"
	done
	echo "ok    $program submitted on $submitter, run on $worker in $(jq .cpu_ms <<<"$outcome") ms of CPU, read on ${readers[*]}"
}

for architecture in "${architectures[@]}"; do
	mkdir -p "bin/$architecture"
	archive=$(grep -o "ceres-.*-linux-$architecture\.tar\.gz$" "$release_directory/SHA256SUMS")
	tar -xzf "$release_directory/$archive" -C "bin/$architecture" --strip-components=1
done
run_ceres amd64 programs --sample tally >tally.input
head -c 200000 /dev/urandom >checksum.input # Too large to travel inside a quorum message.
for program in tally checksum; do
	run_ceres amd64 check "$program" "$program.input" >"$program.expected" 2>/dev/null
done

for worker in arm64 arm; do
	rm -rf data
	run_ceres amd64 init >invite 2>/dev/null
	for architecture in "${architectures[@]}"; do
		if [[ $architecture == "$worker" ]]; then
			start_node "$architecture" 1
		else
			start_node "$architecture" 0
		fi
	done
	wait_until_ready
	for submitter in "${architectures[@]}"; do
		check_job tally "$submitter" "$worker" "${architectures[@]}"
		check_job checksum "$submitter" "$worker" "${architectures[@]}"
	done

	# Without the amd64 node, every quorum consists of the two ARM nodes.
	kill_node amd64
	check_job checksum arm "$worker" arm64 arm
	kill_node arm64
	kill_node arm
done
