package sheet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSumOfSeveralPages(t *testing.T) {
	const sheetCount, withdrawalInterval = 1000, 250
	s := newScript(t)
	expectedTotal := 0
	for number := 1; number <= sheetCount; number++ {
		s.runLines(fmt.Sprintf("last: send Camp_%d=%d add waybill=%[2]d name=%[2]d.csv", number%300, number))
		if number%withdrawalInterval == 0 {
			s.runLines("withdraw last -> withdrawn")
		} else {
			expectedTotal += number
		}
	}
	page, err := s.mesh.ListPage(t.Context(), model.ListFilter{Prefix: "tally/" + formatDay(1) + "/"}, model.JobKey{})
	if err != nil || len(page.Jobs) == 0 || len(page.Jobs) > sheetCount/3 {
		t.Fatalf("ListPage returned %d jobs, %v; expected at most a third of the %d sheets", len(page.Jobs), err, sheetCount)
	}
	s.runLines("on 1")
	for _, scope := range []string{formatDay(1), "tally/"} {
		if sum := s.computeSum(scope); sum != strconv.Itoa(expectedTotal) || len(s.lastSum.Sheets) != sheetCount {
			t.Errorf("the sum of %s is %q with %d sheets; expected %d with %d", scope, sum, len(s.lastSum.Sheets), expectedTotal, sheetCount)
		}
	}
}

// runConcurrentCommands runs command i on node i modulo nodeCount. The commands must define no label.
func (s *script) runConcurrentCommands(commands []string, nodeCount int) []string {
	results := make([]string, len(commands))
	var group sync.WaitGroup
	for index, command := range commands {
		sender := &script{TB: s.TB, mesh: s.mesh, values: s.values, node: s.nodes[index%nodeCount]}
		group.Go(func() { results[index] = sender.runCommand(command) })
	}
	group.Wait()
	return results
}

func TestConcurrentRequests(t *testing.T) {
	const repetitionCount = 100
	for commands, expectedSums := range map[string][]string{
		"send B=2 name=x; send B=2 name=y":                 {"13"},
		"send B=2; send B=2.0":                             {"13 undecided"},
		"send B=2; send B=2.0 add":                         {"13 undecided"},
		"send B=2 add; send B=2.0 add name=y":              {"13 undecided"},
		"send B=2 add; send B=3 add name=y":                {"13 undecided", "14 undecided"},
		"send B=2 add waybill=1; send B=3 add waybill=2":   {"16"},
		"send B=2 add waybill=1; send B=2 add waybill=1":   {"13"},
		"send A=2 replaces=a; send A=2.0 replaces=a":       {"12 undecided", "10 undecided undecided"},
		"replace a b; replace b a":                         {"1", "10", "0 undecided undecided"},
		"withdraw a; withdraw a":                           {"10"},
		"withdraw a; send A=20 replaces=b; send B=100 add": {"120"},
	} {
		t.Run(commands, func(t *testing.T) {
			t.Parallel()
			for repetition := range repetitionCount {
				s, nodeCount := newScript(t), 1+repetition%2
				s.runLines("a: send A=1\nb: send A=10 separate")
				results := s.runConcurrentCommands(strings.Split(commands, "; "), nodeCount)
				if sum := s.computeSum(formatDay(1)); !slices.Contains(expectedSums, sum) {
					t.Fatalf("after the results %q on %d nodes the sum is %q; expected one of %q", results, nodeCount, sum, expectedSums)
				}
			}
		})
	}
}
