#!/usr/bin/env bash
# Checks the Promela model with Spin: no violation with all rules, the expected violation with each
# single rule removed, and a trace to each path that confirms a write or adds coverage.
#
# Usage: spec/check.sh            every case except the large ones
#        spec/check.sh --large    the large cases
#        spec/check.sh NAME       one case, and its counterexample if it has one
set -euo pipefail

spec_directory=$(cd "$(dirname "$0")" && pwd)

# View sequences. Bit i is device i; the group is the three lowest devices of the view.
static='-DEPOCHS=1 -DVIEWS=15'            # {0,1,2}
evict='-DEPOCHS=2 -DVIEWS=15,14'        # {0,1,2} {1,2,3}
join='-DEPOCHS=2 -DVIEWS=28,31'         # {2,3,4} {0,1,2}
rejoin='-DEPOCHS=3 -DVIEWS=15,14,15'  # {0,1,2} {1,2,3} {0,1,2}
span='-DEPOCHS=3 -DVIEWS=15,23,30'    # {0,1,2} {0,1,2} {1,2,3}
replace='-DEPOCHS=3 -DVIEWS=15,30,28' # {0,1,2} {1,2,3} {2,3,4}

one_read='-DWRITERS=1 -DREADERS=1'
two_ballots='-DWRITERS=2 -DREADERS=0'
three_ballots='-DWRITERS=3 -DREADERS=0'

# Each case is NAME EXPECTED OPTIONS. EXPECTED is "none", a property that must be violated, or "reached".
standard_cases="
evict-two-ballots-read       none  $evict -DWRITERS=2 -DREADERS=1 -DDONE_ONLY
evict-two-ballots            none  $evict $two_ballots
join-two-ballots-done        none  $join $two_ballots -DDONE_ONLY
span-two-ballots-done        none  $span $two_ballots -DDONE_ONLY
static-three-ballots         none  $static $three_ballots
static-inputs                none  $static $two_ballots -DINPUTS
evict-inputs                 none  $evict $two_ballots -DINPUTS
evict-read-stepwise          none  $evict $one_read -DSTEPWISE
join-read-stepwise           none  $join $one_read -DSTEPWISE
rejoin-read                  none  $rejoin $one_read
span-read                    none  $span $one_read
replace-read                 none  $replace $one_read

without-ballot-epoch         ONE_OUTCOME     $evict $three_ballots -DDONE_ONLY -DWITHOUT_BALLOT_EPOCH
without-voter-check          FRESH_READ      $evict $one_read -DWITHOUT_VOTER_CHECK
without-value-rule           ONE_SPEC        $static $two_ballots -DWITHOUT_VALUE_RULE
without-rerun-rule           ONE_OUTCOME     $static $two_ballots -DWITHOUT_RERUN_RULE
without-kept-input           INPUT_KEPT      $static $two_ballots -DINPUTS -DWITHOUT_KEPT_INPUT
without-late-input           INPUT_KEPT      $static $two_ballots -DINPUTS -DWITHOUT_LATE_INPUT
without-fencing              ONE_OUTCOME     $static $two_ballots -DWITHOUT_FENCING
without-accept-interval      ONE_OUTCOME     $evict $two_ballots -DWITHOUT_ACCEPT_INTERVAL
without-higher-version       FRESH_READ      $static $one_read -DWITHOUT_HIGHER_VERSION
without-barrier              ONE_OUTCOME     $evict $two_ballots -DWITHOUT_BARRIER
without-marks                ONE_OUTCOME     $evict $two_ballots -DWITHOUT_MARKS
without-barrier-interval     ONE_OUTCOME     $evict $two_ballots -DWITHOUT_BARRIER_INTERVAL
without-read-barrier         FRESH_READ      $join $one_read -DWITHOUT_READ_BARRIER
without-barrier-majority     FRESH_READ      $evict $one_read -DSTEPWISE -DWITHOUT_BARRIER_MAJORITY
without-seal                 ONE_OUTCOME     $evict $two_ballots -DWITHOUT_SEAL
without-mark-union           FRESH_READ      $evict $one_read -DSTEPWISE -DWITHOUT_MARK_UNION
without-c1-membership        FRESH_READ      $join $one_read -DWITHOUT_C1_MEMBERSHIP
without-header-first         FRESH_READ      $join $one_read -DSTEPWISE -DWITHOUT_HEADER_FIRST
without-c3-majority          FRESH_READ      $evict $one_read -DWITHOUT_C3_MAJORITY
without-c3-install           FRESH_READ      $join $one_read -DWITHOUT_C3_INSTALL
without-c3-self-membership   FRESH_READ      $evict $one_read -DWITHOUT_C3_SELF_MEMBERSHIP
without-fast-unanimity       ONE_OUTCOME     $evict $two_ballots -DWITHOUT_FAST_UNANIMITY
without-fast-seal-check      NO_STALE_GROUP  $evict $one_read -DWITHOUT_FAST_SEAL_CHECK
without-early-barrier        NO_STALE_GROUP  $evict $one_read -DWITHOUT_EARLY_BARRIER

reach-full-barrier           reached  $evict $one_read -DREACH=FULL_BARRIER
reach-early-barrier          reached  $evict $one_read -DREACH=EARLY_BARRIER
reach-no-barrier             reached  $evict $one_read -DSTEPWISE -DREACH=NO_BARRIER
reach-c2-coverage            reached  $evict $one_read -DREACH=C2_COVERAGE
reach-c3-coverage            reached  $evict $one_read -DREACH=C3_COVERAGE
"

large_cases="
join-two-ballots             none  $join $two_ballots
rejoin-two-ballots-done      none  $rejoin $two_ballots -DDONE_ONLY
replace-two-ballots-done     none  $replace $two_ballots -DDONE_ONLY
evict-three-ballots-done     none  $evict $three_ballots -DDONE_ONLY
span-read-stepwise           none  $span $one_read -DSTEPWISE
"

# Builds and runs the verifier of one case in a temporary directory, and prints one result line.
check_case() (
	name=$1 expected=$2
	shift 2
	case $expected in
	none) options=("$@") optimization=-O2 expected_errors=0 ;;
	reached) options=("$@" -DPROPERTIES=0) optimization=-O0 expected_errors=1 ;;
	*) options=("$@" "-DPROPERTIES=$expected") optimization=-O1 expected_errors=1 ;;
	esac

	work_directory=$(mktemp -d)
	trap 'rm -rf "$work_directory"' EXIT
	cd "$work_directory"
	cp "$spec_directory"/*.pml .
	spin "${options[@]}" -a ceres.pml
	gcc "$optimization" -w -DSAFETY -DNOREDUCE -DCOLLAPSE "-DMEMLIM=$MEMORY_LIMIT_MIB" -o pan pan.c
	# -E: every process may stop anywhere. -b: exceeding the depth limit is an error.
	./pan -E -b -n "-w$HASH_TABLE_BITS" >pan.log

	# pan exits 0 when it runs out of memory, and reports an array index out of range as a failed assertion.
	is_expected=false
	if ((expected_errors == 0)); then
		grep -q 'errors: 0$' pan.log && ! grep -q 'Search not completed' pan.log && is_expected=true
	else
		grep -q '^pan:1: assertion violated' pan.log && ! grep -q 'invalid array index' pan.log && is_expected=true
	fi
	if [[ $PRINT_TRACE == true && -f ceres.pml.trail ]]; then
		spin "${options[@]}" -t -g -l ceres.pml
	fi
	if [[ $is_expected == false ]]; then
		cat pan.log
		echo "FAIL  $name: expected $expected"
		exit 1
	fi
	awk -v name="$name" -v expected="$expected" '
		/states, stored/ { states = $1 }
		/total actual memory usage/ { memory = $1 }
		/elapsed time/ { seconds = $4 }
		END { printf "ok    %-28s %-15s %10d states %6d MiB %6.1f s\n", name, expected, states, memory, seconds }' pan.log
)

MEMORY_LIMIT_MIB=2000 HASH_TABLE_BITS=22 PRINT_TRACE=false
case ${1-} in
'') cases=$standard_cases ;;
--large) cases=$large_cases MEMORY_LIMIT_MIB=16000 HASH_TABLE_BITS=27 ;;
*)
	MEMORY_LIMIT_MIB=16000 PRINT_TRACE=true
	if ! cases=$(awk -v name="$1" '$1 == name { print; found = 1 } END { exit !found }' <<<"$standard_cases$large_cases"); then
		echo "unknown case \"$1\"; expected --large or a name listed in $0" >&2
		exit 2
	fi
	;;
esac

export spec_directory MEMORY_LIMIT_MIB HASH_TABLE_BITS PRINT_TRACE
export -f check_case
process_count=$(($(nproc) < 8 ? $(nproc) : 8))
xargs -L 1 -P "$process_count" bash -euc 'check_case "$@"' check_case <<<"$cases"
