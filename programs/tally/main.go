// Tally sums supply quantities per site, item and unit.
//
// The input is a CSV file or an xlsx workbook. The output is CSV with the header
// "site,item,quantity,unit", sorted without regard to letter case, and stderr is
// a [supply.Report]. The arguments are [supply.Options]. A sheet that has an error
// or an open question gives exit code 1, and a message for a person on stderr.
package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/count"
)

// exitCodeSelfCheck is model.ExitCodeSelfCheck, whose package would enlarge the module.
const exitCodeSelfCheck = 0x5E1FC4EC

func main() {
	// Garbage may not double the heap, or the largest sheet exceeds a job's 16 MiB.
	debug.SetGCPercent(50)
	debug.SetMemoryLimit(11 << 20)
	result := count.ReadSheet(os.Stdin, supply.ParseOptions(os.Args[1:]))
	if failure := result.DescribeFailure(); failure != "" {
		fmt.Fprint(os.Stderr, failure)
		os.Exit(1)
	}
	if err := result.WriteTotals(os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "tally:", err)
		if errors.Is(err, count.ErrSelfCheck) {
			os.Exit(exitCodeSelfCheck)
		}
		os.Exit(1)
	}
	if stderr := result.Report.FormatStderr(); stderr != "" {
		fmt.Fprint(os.Stderr, stderr)
	}
}
