// Package longtest skips a package's longest tests on a machine with few cores, to shorten `go test ./...` there.
package longtest

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"strings"
)

// minCoreCount is the least GOMAXPROCS with which the long tests run by default.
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
