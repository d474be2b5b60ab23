// Package longtest keeps a package's tests within the default timeout of `go test` on a small machine.
package longtest

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"strings"
)

// minCoreCount is the least GOMAXPROCS with which all tests of a package fit in 10 minutes.
const minCoreCount = 8

// SkipOnFewCores skips the tests in names below minCoreCount, unless -run or -skip selects the tests. TestMain calls it before m.Run.
func SkipOnFewCores(names ...string) {
	flag.Parse()
	isSelected := flag.Lookup("test.run").Value.String() != "" || flag.Lookup("test.skip").Value.String() != ""
	if isSelected || runtime.GOMAXPROCS(0) >= minCoreCount {
		return
	}
	fmt.Printf("skipping %d long tests on fewer than %d cores; `-run . -timeout 1h` includes them\n", len(names), minCoreCount)
	err := flag.Set("test.skip", "^("+strings.Join(names, "|")+")$")
	if err != nil {
		log.Fatal(err)
	}
}
