#!/usr/bin/env bash
# Checks the Promela models with Spin: no violation with all rules, the expected violation with each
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
absent='-DEPOCHS=2 -DVIEWS=31,28 -DABSENT=24' # {0,1,2} {2,3,4}; 3 and 4 are absent at first

one_read='-DWRITERS=1 -DREADERS=1'
two_ballots='-DWRITERS=2 -DREADERS=0'
three_ballots='-DWRITERS=3 -DREADERS=0'

# Parameters of quorum.pml.
two_views='-DBALLOTS=2 -DMARKS=0'
one_mark='-DBALLOTS=1 -DMARKS=1'
two_marks='-DBALLOTS=1 -DMARKS=2'

# A case runs the model that the first word of its name denotes, or ceres.pml if there is none.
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
absent-read-stepwise-done    none  $absent $one_read -DSTEPWISE -DDONE_ONLY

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
without-absent-count         FRESH_READ      $absent $one_read -DSTEPWISE -DDONE_ONLY -DWITHOUT_ABSENT_COUNT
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

quorum-3-copies              none  -DDEVICES=3 -DCOPIES=7 -DBALLOTS=2 -DMARKS=1
quorum-3-image               none  -DDEVICES=3 -DIMAGES=1 -DBALLOTS=2 -DMARKS=1
quorum-2-copy                none  -DDEVICES=2 -DCOPIES=1 -DBALLOTS=2 -DMARKS=2
quorum-4-copies              none  -DDEVICES=4 -DCOPIES=7 $two_views
quorum-5-image               none  -DDEVICES=5 -DIMAGES=1 $two_views
quorum-4-marks-copies        none  -DDEVICES=4 -DCOPIES=15 $two_marks
quorum-5-marks-copies        none  -DDEVICES=5 -DCOPIES=31 -DABSENT=16 $one_mark
quorum-5-marks-image         none  -DDEVICES=5 -DIMAGES=1 -DABSENT=16 $one_mark
quorum-5-marks-upgraded      none  -DDEVICES=5 -DCOPIES=3 -DUPGRADED=31 $one_mark
quorum-3-recovery            none  -DDEVICES=3 -DRECOVERY -DBALLOTS=2 -DMARKS=1

quorum-without-extra-vote               ONE_VIEW        -DDEVICES=3 -DIMAGES=1 $two_views -DWITHOUT_EXTRA_VOTE
quorum-without-copy-rule                ONE_VIEW        -DDEVICES=1 -DCOPIES=1 $two_views -DWITHOUT_COPY_RULE
quorum-without-copy-intersection        ONE_VIEW        -DDEVICES=3 -DCOPIES=3 $two_views -DWITHOUT_COPY_INTERSECTION
quorum-without-stored-marks             COMPLETE_MARKS  -DDEVICES=3 $one_mark -DWITHOUT_STORED_MARKS
quorum-without-marks-all                COMPLETE_MARKS  -DDEVICES=3 -DUPGRADED=7 $one_mark -DWITHOUT_MARKS_ALL
quorum-without-extra-marks-vote         COMPLETE_MARKS  -DDEVICES=3 -DIMAGES=1 -DUPGRADED=7 $one_mark -DWITHOUT_EXTRA_MARKS_VOTE
quorum-without-copy-loses-marks         COMPLETE_MARKS  -DDEVICES=5 -DCOPIES=3 -DUPGRADED=31 $one_mark -DWITHOUT_COPY_LOSES_MARKS
quorum-without-restarted-skips-barrier  COMPLETE_MARKS  -DDEVICES=3 -DCOPIES=1 $one_mark -DWITHOUT_RESTARTED_SKIPS_BARRIER
quorum-without-absent-skips-barrier     COMPLETE_MARKS  -DDEVICES=5 -DABSENT=24 -DUPGRADED=24 $one_mark -DWITHOUT_ABSENT_SKIPS_BARRIER
quorum-without-absent-count             COMPLETE_MARKS  -DDEVICES=5 -DABSENT=24 $one_mark -DWITHOUT_ABSENT_COUNT

quorum-limit-two-images                 ONE_VIEW        -DDEVICES=3 -DIMAGES=3 $two_views
quorum-limit-image-and-copy             ONE_VIEW        -DDEVICES=3 -DIMAGES=1 -DCOPIES=2 $two_views
quorum-limit-crossed-copies             ONE_VIEW        -DDEVICES=2 -DCOPIES=3 $two_views

quorum-reach-copy-vote                  reached  -DDEVICES=3 -DCOPIES=1 $two_views -DREACH=COPY_VOTE
quorum-reach-absent-vote                reached  -DDEVICES=3 -DABSENT=4 $two_views -DREACH=ABSENT_VOTE
quorum-reach-exact-marks                reached  -DDEVICES=3 $two_marks -DREACH=EXACT_MARKS

field-all                               none           -DFOUNDERS=3
field-without-barrier-field             NO_MINORITY    -DFOUNDERS=3 -DWITHOUT_BARRIER_FIELD
field-without-peak                      NO_MINORITY    -DFOUNDERS=3 -DWITHOUT_PEAK
field-without-barrier-view              QUORUMS_MEET   -DFOUNDERS=3 -DWITHOUT_BARRIER_VIEW
field-without-connected-count           NO_OVERCOUNT   -DFOUNDERS=3 -DWITHOUT_CONNECTED_COUNT
field-without-removal                   SPARE_VOTER    -DFOUNDERS=3 -DWITHOUT_REMOVAL
field-limit-missing-deciders            ANY_MAJORITY   -DFOUNDERS=31
field-reach-admission                   reached        -DFOUNDERS=3 -DREACH=ADMISSION_WITHOUT_BARRIER
field-reach-resize                      reached        -DFOUNDERS=3 -DREACH=RESIZE_WITHOUT_BARRIER

lineage-all                             none               -DEPOCHS=7
lineage-without-branch                  FORK_FOUND         -DEPOCHS=4 -DWITHOUT_BRANCH
lineage-without-branch-hash             FORK_FOUND         -DEPOCHS=4 -DWITHOUT_BRANCH_HASH
lineage-without-parent-hash             FORK_FOUND         -DEPOCHS=4 -DWITHOUT_PARENT_HASH
lineage-without-common-epoch            NO_FALSE_FORK      -DEPOCHS=4 -DWITHOUT_COMMON_EPOCH
lineage-without-epoch-margin            SHARED_EPOCH       -DEPOCHS=4 -DWITHOUT_EPOCH_MARGIN
lineage-without-recorded-rank           ONE_SIDE_STOPS     -DEPOCHS=1 -DWITHOUT_RECORDED_RANK
lineage-without-accepted-rank           ONE_SIDE_STOPS     -DEPOCHS=1 -DWITHOUT_ACCEPTED_RANK
lineage-without-accepted-record         ONE_SIDE_STOPS     -DEPOCHS=1 -DWITHOUT_ACCEPTED_RECORD
lineage-without-diverged-record         ONE_SIDE_STOPS     -DEPOCHS=1 -DWITHOUT_DIVERGED_RECORD
lineage-without-winner-record           ONE_SIDE_STOPS     -DEPOCHS=1 -DWITHOUT_WINNER_RECORD
lineage-without-writes-rank             IDLE_NEVER_WINS    -DEPOCHS=1 -DWITHOUT_WRITES_RANK
lineage-without-winner-majority         WINNER_WORKS       -DEPOCHS=1 -DWITHOUT_WINNER_MAJORITY
lineage-reach-side-stops                reached            -DEPOCHS=1 -DREACH=SIDE_STOPS
levels-all                              none
levels-without-absent-members           MEMBERS_SUPPORT    -DWITHOUT_ABSENT_MEMBERS
levels-without-joiner-level             MEMBERS_SUPPORT    -DWITHOUT_JOINER_LEVEL
levels-without-move-level               NEVER_FALLS        -DWITHOUT_MOVE_LEVEL
levels-reach-merged-higher              reached            -DREACH=MERGED_HIGHER

verdicts-all                    none
verdicts-without-same-platform  ONLY_FAULTY     -DWITHOUT_SAME_PLATFORM
verdicts-without-time-limits    ONLY_FAULTY     -DWITHOUT_TIME_LIMITS
verdicts-without-third-run      ONLY_FAULTY     -DWITHOUT_THIRD_RUN
verdicts-without-equal-result   VERIFIED_RIGHT  -DWITHOUT_EQUAL_RESULT
verdicts-limit-plausible-fault  ONLY_FAULTY     -DPLAUSIBLE_FAULT
verdicts-reach-faulty-refuted   reached         -DREACH=FAULTY_REFUTED
verdicts-reach-verified         reached         -DREACH=VERIFIED

former-all                     none
former-without-last-process    SUCCESSOR_CURRENT  -DWITHOUT_LAST_PROCESS
former-without-listed-process  SUCCESSOR_CURRENT  -DWITHOUT_LISTED_PROCESS
former-without-branch-epoch    SUCCESSOR_CURRENT  -DWITHOUT_BRANCH_EPOCH
former-reach-successor         reached            -DREACH=SUCCESSOR_COUNTS

catalog-all                    none
catalog-without-parents        NO_LOST_UPDATE  -DWITHOUT_PARENTS
catalog-without-read-barrier   FRESH_READ      -DWITHOUT_READ_BARRIER
catalog-without-write-barrier  FIELD_HOLDS     -DWITHOUT_WRITE_BARRIER
catalog-fork                   none            -DFORK
catalog-without-unordered      NO_LOST_HEAD    -DFORK -DWITHOUT_UNORDERED
catalog-without-detaching      NO_LOST_HEAD    -DFORK -DWITHOUT_DETACHING
catalog-without-merge-first    MEMBER_MERGED   -DFORK -DWITHOUT_MERGE_FIRST
catalog-reach-conflict         reached         -DFORK -DREACH=CONFLICT

claims-all                    none
claims-without-second-claim   FRESH_READ   -DWITHOUT_C3_SECOND_CLAIM
claims-without-marks          FRESH_READ   -DWITHOUT_C3_CLAIM_MARKS
claims-without-copies         FRESH_READ   -DWITHOUT_C3_CLAIM_COPIES

recovery-all                  none
recovery-original             none         -DORIGINAL
recovery-without-branch       ONE_OUTCOME  -DORIGINAL -DWITHOUT_C7_BRANCH
recovery-without-withholding  ONE_OUTCOME  -DWITHOUT_C7_WITHHOLDING
recovery-without-majority     ONE_OUTCOME  -DWITHOUT_C7_MAJORITY
recovery-without-downgrade    ONE_OUTCOME  -DWITHOUT_C7_DOWNGRADE

polls-odd-view                none            -DEPOCHS=3 -DSIZES=3,4,5
polls-even-view               none            -DEPOCHS=3 -DSIZES=4,5,6
polls-large-change            none            -DEPOCHS=2 -DSIZES=4,6
polls-field                   none            -DEPOCHS=2 -DSIZES=4,5 -DFIELD=6
polls-recovery                none            -DEPOCHS=3 -DSIZES=4,4,5 -DRECOVERY=1
polls-without-request-first   MAJORITY_SIDE   -DEPOCHS=2 -DSIZES=3,4 -DWITHOUT_REQUEST_FIRST
polls-without-margin          MAJORITY_SIDE   -DEPOCHS=2 -DSIZES=3,4 -DWITHOUT_MARGIN
polls-without-change-limit    MAJORITY_SIDE   -DEPOCHS=2 -DSIZES=4,6 -DWITHOUT_CHANGE_LIMIT
polls-without-second-seal     MAJORITY_SIDE   -DEPOCHS=3 -DSIZES=4,5,6 -DWITHOUT_SECOND_SEAL
polls-without-field-count     MAJORITY_SIDE   -DEPOCHS=2 -DSIZES=4,5 -DFIELD=6 -DWITHOUT_FIELD_COUNT
polls-without-policy-check    RECOVERY_KNOWN  -DEPOCHS=2 -DSIZES=4,4 -DRECOVERY=1 -DWITHOUT_POLICY_CHECK
polls-without-recovery-check  RECOVERY_KNOWN  -DEPOCHS=2 -DSIZES=4,4 -DRECOVERY=1 -DWITHOUT_RECOVERY_CHECK
polls-reach-successor-reply   reached         -DEPOCHS=2 -DSIZES=4,5 -DREACH=SUCCESSOR_REPLY

marks-all                       none           -DLAST_EPOCH=2
marks-without-c1-opening-mark   COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_C1_OPENING_MARK
marks-without-acceptance-order  COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_ACCEPTANCE_ORDER
marks-without-one-epoch         COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_ONE_EPOCH
marks-without-accept-interval   COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_ACCEPT_INTERVAL
marks-without-last-epoch        COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_LAST_EPOCH
marks-without-all-unmarked      COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_ALL_UNMARKED
marks-reach-marked-write        reached        -DLAST_EPOCH=1 -DREACH=MARKED_WRITE
marks-reach-outdated-write      reached        -DLAST_EPOCH=1 -DREACH=OUTDATED_WRITE

witnesses-one-epoch                 none           -DLAST_EPOCH=0 -DIMAGES=15
witnesses-two-epochs                none           -DLAST_EPOCH=1 -DIMAGES=7
witnesses-three-epochs              none           -DLAST_EPOCH=2
witnesses-mass-restart              none           -DLAST_EPOCH=1 -DMASS_RESTART -DRESTARTS=12 -DIMAGES=1 -DCOPIES=2
witnesses-without-mark-quorum       COVERED_WRITE  -DLAST_EPOCH=0 -DWITHOUT_MARK_QUORUM
witnesses-without-seal              COVERED_WRITE  -DLAST_EPOCH=0 -DWITHOUT_SEAL
witnesses-without-second-seal       COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_SEAL
witnesses-without-interval-check    COVERED_WRITE  -DLAST_EPOCH=0 -DWITHOUT_INTERVAL_CHECK
witnesses-without-end-report        COVERED_WRITE  -DLAST_EPOCH=0 -DWITHOUT_END_REPORT
witnesses-without-carried-mark      COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_CARRIED_MARK
witnesses-without-implied-mark      COVERED_WRITE  -DLAST_EPOCH=0 -DWITHOUT_IMPLIED_MARK
witnesses-without-previous-view     COVERED_WRITE  -DLAST_EPOCH=1 -DWITHOUT_PREVIOUS_VIEW
witnesses-without-acceptance-order  COVERED_WRITE  -DLAST_EPOCH=2 -DWITHOUT_ACCEPTANCE_ORDER
witnesses-without-running-only      COVERED_WRITE  -DLAST_EPOCH=0 -DIMAGES=3 -DWITHOUT_RUNNING_ONLY
witnesses-without-stored-mark       COVERED_WRITE  -DLAST_EPOCH=0 -DMASS_RESTART -DRESTARTS=15 -DWITHOUT_STORED_MARK
witnesses-without-extra-witness     COVERED_WRITE  -DLAST_EPOCH=0 -DMASS_RESTART -DIMAGES=1 -DWITHOUT_EXTRA_WITNESS
witnesses-without-copy-rule         COVERED_WRITE  -DLAST_EPOCH=0 -DMASS_RESTART -DCOPIES=3 -DWITHOUT_COPY_RULE
witnesses-limit-two-images          COVERED_WRITE  -DLAST_EPOCH=0 -DMASS_RESTART -DIMAGES=3
witnesses-reach-sealed-witness      reached        -DLAST_EPOCH=1 -DREACH=SEALED_WITNESS
witnesses-reach-late-witness        reached        -DLAST_EPOCH=1 -DREACH=LATE_WITNESS
witnesses-reach-exact-restart       reached        -DLAST_EPOCH=1 -DMASS_RESTART -DRESTARTS=7 -DREACH=EXACT_RESTART
"

large_cases="
quorum-5-copies              none  -DDEVICES=5 -DCOPIES=31 $two_views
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
	case $name in
	quorum-* | field-* | lineage-* | levels-* | verdicts-* | former-* | catalog-* | claims-* | recovery-* | polls-* | marks-* | witnesses-*) model=${name%%-*}.pml ;;
	*) model=ceres.pml ;;
	esac
	case $expected in
	none) options=("$@") optimization=-O2 expected_errors=0 ;;
	reached) options=("$@" -DPROPERTIES=0) optimization=-O0 expected_errors=1 ;;
	*) options=("$@" "-DPROPERTIES=$expected") optimization=-O1 expected_errors=1 ;;
	esac

	work_directory=$(mktemp -d)
	trap 'rm -rf "$work_directory"' EXIT
	cd "$work_directory"
	cp "$spec_directory"/*.pml .
	spin "${options[@]}" -a "$model"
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
	if [[ $PRINT_TRACE == true && -f $model.trail ]]; then
		spin "${options[@]}" -t -g -l "$model"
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
		END { printf "ok    %-40s %-17s %10d states %6d MiB %6.1f s\n", name, expected, states, memory, seconds }' pan.log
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
