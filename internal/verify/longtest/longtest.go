// Package longtest skips a package's longest tests with -short, and on a machine with few cores.
package longtest

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"strings"
	"testing"
)

// minCoreCount is the least GOMAXPROCS with which the long tests run by default.
const minCoreCount = 8

// SkipOnFewCores skips the tests in names with -short or below minCoreCount, unless -run or -skip selects the tests. TestMain calls it before m.Run.
func SkipOnFewCores(names ...string) {
	flag.Parse()
	isSelected := flag.Lookup("test.run").Value.String() != "" || flag.Lookup("test.skip").Value.String() != ""
	if isSelected || !testing.Short() && runtime.GOMAXPROCS(0) >= minCoreCount {
		return
	}
	fmt.Printf("skipping %d long tests with -short or on fewer than %d cores; `-run . -timeout 1h` includes them\n", len(names), minCoreCount)
	err := flag.Set("test.skip", "^("+strings.Join(names, "|")+")$")
	if err != nil {
		log.Fatal(err)
	}
}
