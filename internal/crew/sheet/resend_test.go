package sheet

import (
	"fmt"
	"strings"
	"testing"
)

// The crew stops at a refusal, so the second correction is not sent again.
func TestResendingAfterARecoveryCountsNoVersionTwice(t *testing.T) {
	var losses []string
	for _, name := range []string{"a", "b", "c"} {
		for index := range 3 {
			losses = append(losses, fmt.Sprint("lose_entry ", name, " ", index))
		}
	}
	for mask := range 1 << len(losses) {
		s := newScript(t)
		s.runLines("a: send Sector=1000\nb: send Camp=200 replaces=a other_sites\nc: send Camp=3 replaces=b other_sites")
		var applied []string
		for index, loss := range losses {
			if mask>>index&1 != 0 {
				applied = append(applied, loss)
				s.runLines(loss)
			}
		}
		s.runCommand("send Sector=1000")
		if s.runCommand("send Camp=200 replaces=a other_sites") != "invalid_request" {
			s.runCommand("send Camp=3 replaces=b other_sites")
		}
		if sum := s.runCommand("sum day1"); sum != "3" && !strings.Contains(sum, " ") {
			t.Errorf("after %q the complete sum is %s; expected 3 or a question", applied, sum)
		}
	}
}
