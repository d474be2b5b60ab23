package sheet

import (
	"fmt"
	"strings"
	"testing"
)

// Each command runs on a node that has cached nothing.
func TestRequestAboutOneSheetCostsTheSameInALargeDay(t *testing.T) {
	const commands = `send A=1 -> counted repeated
		get a
		b: send A=2 -> undecided same_site
		replace b a
		undo b -> undecided same_site
		confirm b
		c: send A=3 replaces=b
		withdraw c -> withdrawn
		assign a day0
		send Depot=7 add waybill=w7 name=copy.csv -> counted repeated
		d: send Depot=8 add waybill=7 -> undecided same_site
		confirm d`
	var requestCounts [2][]int
	for index, sheetCount := range []int{0, 300} {
		s := newScript(t)
		for number := range sheetCount {
			s.runLines(fmt.Sprintf("send S%d=1\nsend Depot=1%[1]d add waybill=1%03[1]d", number))
		}
		s.runLines("a: send A=1\nsend Depot=7 add waybill=w7\non 1")
		for command := range strings.Lines(commands) {
			s.runLines("restart")
			countBefore := s.mesh.CountRequests()
			s.runLines(command)
			requestCounts[index] = append(requestCounts[index], s.mesh.CountRequests()-countBefore)
		}
		if count := s.mesh.CountListings(); count > 0 {
			t.Errorf("the commands beside %d other sheets made %d listings; expected 0", 2*sheetCount, count)
		}
	}
	t.Log("requests:", requestCounts)
	for index, count := range requestCounts[1] {
		// A delivery may pass the full list of its site's other deliveries.
		if count > requestCounts[0][index]+10 || count > 45 {
			t.Errorf("command %d made %d requests in the large day, and %d in the small one", index, count, requestCounts[0][index])
		}
	}
}

func TestFileThatIsSentManyTimesCostsItsSenderTheSameEachTime(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=1")
	for range 100 {
		countBefore := s.mesh.CountRequests()
		s.runLines("send A=1 -> counted repeated")
		if count := s.mesh.CountRequests() - countBefore; count > 10 || s.mesh.CountListings() > 0 {
			t.Fatalf("sending the file again made %d requests and %d listings; expected at most 10 and 0", count, s.mesh.CountListings())
		}
	}
	for range 40 { // fills the list
		s.runLines("send A=1 -> counted repeated")
	}
	s.runLines("a: send A=1 -> counted repeated\nwithdraw a -> withdrawn\non 1\nget a -> withdrawn\nsum day1 -> 0")
}
