#!/usr/bin/env bash
# Times commands from start to exit, and HTTP requests, on three loopback nodes with two workers each.
# Prints the median of each case in milliseconds. Needs curl, and UDP ports 27420 to 27422.
# Usage: scripts/time-interfaces.sh CERES_BINARY     (the data is kept under $TMPDIR)
set -euo pipefail

ceres=$(realpath "$1")
work_directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}"; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export CERES_DATA_DIR=node0

# time_command LABEL COUNT COMMAND... runs COMMAND COUNT times, with @N@ replaced by the run's index.
time_command() {
	local label=$1 count=$2 index start durations=()
	shift 2
	for ((index = 0; index < count; index++)); do
		start=${EPOCHREALTIME/[.,]/}
		"${@//@N@/$index}" >/dev/null 2>stderr || {
			cat stderr >&2
			exit 1
		}
		durations+=($((${EPOCHREALTIME/[.,]/} - start)))
	done
	printf '%s\n' "${durations[@]}" | sort -n | awk -v label="$label" '{ values[NR] = $1 } END { printf "%s: %.0f\n", label, values[int((NR + 1) / 2)] / 1000 }'
}

"$ceres" init >invite 2>/dev/null
for index in 0 1 2; do
	"$ceres" node --data-dir "node$index" --invite-file invite --no-discovery --workers 2 \
		--listen "127.0.0.1:2742$index" --peer 127.0.0.1:27420 2>"log$index" &
	process_ids+=($!)
done
until "$ceres" status 2>/dev/null | grep -E '^members +3 ' >/dev/null; do
	((SECONDS < 60)) || {
		echo "the three nodes formed no mesh within 60 s" >&2
		exit 1
	}
	sleep 0.2
done

mkdir sheets
for ((index = 0; index < 1011; index++)); do
	{
		echo site,item,quantity,unit
		printf "Camp $index,item %d,5,kg\n" {1..40}
	} >"sheets/$index.csv"
done
for index in {0..10}; do
	mv "sheets/$((1000 + index)).csv" "sheet$index.csv"
done
head -c 8000000 /dev/urandom >large
"$ceres" programs --sample route >map
"$ceres" programs --sample triage >photo
echo "Authorization: Bearer $(<node0/api-token)" >header

time_command "status" 11 "$ceres" status
time_command "run checksum" 11 "$ceres" run checksum map --random-id
time_command "curl checksum" 11 curl -fsS -H @header -T map "http://$(<node0/api-address)/v1/jobs/curl@N@?program=checksum&wait=30s"
time_command "run checksum, 8 MB" 5 "$ceres" run checksum large --random-id
time_command "run route, first use" 1 "$ceres" run route map --random-id
time_command "run route" 11 "$ceres" run route map --random-id
time_command "run triage" 11 "$ceres" run triage photo --random-id
time_command "submit tally" 11 "$ceres" submit tally sheet@N@.csv
time_command "sum of 11" 5 "$ceres" sum
time_command "export of 11 sheets" 5 "$ceres" export small@N@ --prefix tally/
time_command "submit tally, 1,000" 1 "$ceres" submit tally sheets/*
time_command "sum of 1,011" 5 "$ceres" sum
time_command "list" 5 "$ceres" list
time_command "export of 1,011 sheets" 3 "$ceres" export all@N@ --prefix tally/
