package supply

import "testing"

func TestCheckDay(t *testing.T) {
	const (
		day     = "2027-01-09"
		twoDays = "tally: the rows are dated 2027-01-08 to 2027-01-09\n"
	)
	for _, test := range []struct {
		stderr                 string
		isDelivery, isAccepted bool
	}{
		{"", true, true},
		{twoDays, false, true},
		{twoDays, true, false},
		{string(KindStock) + twoDays, true, true},
		{string(KindReceived) + twoDays, false, false},
		{string(KindReceived) + twoDays + "tally: read for the day 2027-01-09\n", false, true},
		{string(KindReceived) + twoDays + "tally: read for the day 2027-01-08\n", false, false},
		{"tally: the rows are dated 2027-01-09 to 2027-01-09\n", true, true},
		{"tally: the earliest expiry is 2027-01-09\n", false, true},
		{"tally: the earliest expiry is 2027-01-08\n", false, false},
	} {
		if reason := ParseReport(test.stderr).CheckDay(day, test.isDelivery); (reason == "") != test.isAccepted {
			t.Errorf("stderr %q with isDelivery %v gave the reason %q; expected isAccepted %v", test.stderr, test.isDelivery, reason, test.isAccepted)
		}
	}
}

func TestOnlyOtherNumbersTellDeliveriesApart(t *testing.T) {
	for reference, isOther := range map[string]bool{
		"wb124": true, "wb1234": true, "23": true, "wb123": false, "123": false, "123corrected": false, "wb2027-123": false, ReceiptPrefix + "12": false,
	} {
		left, right := Report{References: []string{"wb7", "wb123"}}, Report{References: []string{reference}}
		if left.HasOtherReferences(right) != isOther || right.HasOtherReferences(left) != isOther || right.HasOtherReferences(Report{}) {
			t.Errorf("%q is not told from %q as expected, which is %v", reference, left.References, isOther)
		}
	}
}

func TestRowDigestsAreTheSmallestDistinctOnes(t *testing.T) {
	var report Report
	for index := range 4 * MaxRowDigests {
		report.RowDigests = InsertRowDigest(report.RowDigests, Digest(index*37%(2*MaxRowDigests))<<32)
	}
	parsed := ParseReport(report.FormatStderr()).RowDigests
	if len(parsed) != MaxRowDigests || parsed[0] != 1 || parsed[MaxRowDigests-1] != MaxRowDigests {
		t.Errorf("the digests are %v; expected 1 to %d", parsed, MaxRowDigests)
	}
}
