package supply

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestEscapeFormula(t *testing.T) {
	for text, expected := range map[string]string{
		"rice":           "rice",
		"T-shirt; size+": "T-shirt; size+",
		"=A1":            "'=A1",
		"--x":            "'--x",
		"＝A1":            "'＝A1",
		"rice;=1+1;@x":   "rice;'=1+1;'@x",
		`a; "+1`:         `a; "'+1`,
	} {
		if escaped := EscapeFormula(text); escaped != expected || EscapeFormula(escaped) != expected {
			t.Errorf("%q gave %q, then %q; expected %q", text, escaped, EscapeFormula(escaped), expected)
		}
		if unescaped := (Name{Item: text}); unescaped.Fold() != (Name{Item: expected}).Fold() {
			t.Errorf("%q and %q have different keys", text, expected)
		}
	}
}

func TestTotalsRoundTrip(t *testing.T) {
	totals := []Total{{Name{"Clinic, North", `2" pipe`, "m"}, -1_125_000}, {Name{"A", "oil", ""}, maxQuantity - 1}}
	const expected = "site,item,quantity,unit\n\"Clinic, North\",\"2\"\" pipe\",-1.1250,m\nA,oil,999999999999.999999,\n"
	var output bytes.Buffer
	if err := WriteTotals(&output, totals); err != nil || output.String() != expected {
		t.Fatalf("output is %q, %v; expected %q", output.String(), err, expected)
	}
	if parsed, err := ParseTotals(output.Bytes()); err != nil || !slices.Equal(parsed, totals) {
		t.Errorf("parsed %v, %v; expected %v", parsed, err, totals)
	}
	if sum, err := totals[1].Quantity.Add(1); err == nil {
		t.Errorf("a sum of 13 digits gave %v; expected an error", sum)
	}
}

func TestParseTotalsRejectsOtherOutput(t *testing.T) {
	for _, output := range []string{"", "{}\n", "site,item,quantity,unit\nA,x,1\n", "site,item,quantity,unit\nA,x,1e3,\n", "site,item,quantity,unit\nA,x,,\n"} {
		if totals, err := ParseTotals([]byte(output)); err == nil {
			t.Errorf("%q gave %v; expected an error", output, totals)
		}
	}
}

func TestFoldName(t *testing.T) {
	groupIndexes := map[string]int{}
	for groupIndex, spellings := range [][]string{
		{"Camp 7", "camp7", "CAMP-7", "Camp #7.", " Camp_7 ", "Camp – 7", "Ｃａｍｐ\u00a0７", "Camp.7", "Camp (7)"},
		{"St. Mary's", "St Marys", "st.mary’s"}, {"São Bento", "SA\u0303O-BENTO"},
		{"1.5 l", "1,5L", "1.5-l"}, {"15 l"}, {"1/5 l", "1 / 5 l"}, {"1-5 l", "1 5 l", "1 - 5 l"}, {".5 l", "0.5 l"}, {"5 l"},
		{"water .5 l", "Water (0,5 L)"}, {"water 5 l", "water,5 l"}, {"1 1/2"}, {"11/2"},
		{`2" pipe`, "2” pipe", "2'' pipe", "2″ pipe"}, {"2' pipe"}, {"2 pipe"},
		{"chlorine 5%", "Chlorine 5 %"}, {"chlorine 5"}, {"blood O+"}, {"blood O-"}, {"kit <5"}, {"kit >5"}, {"कल"}, {"कुल"}, {"", "-"},
	} {
		key := FoldName(spellings[0])
		if otherIndex, isUsed := groupIndexes[key]; isUsed {
			t.Errorf("%q has the key %q of group %d", spellings[0], key, otherIndex)
		}
		groupIndexes[key] = groupIndex
		for _, spelling := range spellings[1:] {
			if actual := FoldName(spelling); actual != key {
				t.Errorf("%q has the key %q; expected %q", spelling, actual, key)
			}
		}
	}
}

func TestOmissionsRoundTrip(t *testing.T) {
	const releasedStderr = "tally: note: skipped the sheet's own totals in row 4, 5\ntally: note: skipped the worksheet \"A\"\n"
	if report := ParseReport(releasedStderr); len(report.Omissions) != 2 || report.FormatStderr() != releasedStderr {
		t.Errorf("%+v gave %q; expected %q", report, report.FormatStderr(), releasedStderr)
	}
	long := Report{Kind: KindStock, Omissions: []Omission{"short", Omission(strings.Repeat("a", model.MaxStderrSize-len(omissionPrefix)))}}
	if stderr := long.FormatStderr(); len(stderr) > model.MaxStderrSize || !strings.HasSuffix(stderr, "short\ntally: note: 1 more notes do not fit here\n") {
		t.Errorf("a list above model.MaxStderrSize gave %.200q", stderr)
	}
}

func TestListedSpellingsOfAUnitHaveOneKey(t *testing.T) {
	for _, unit := range strings.Fields(unitSpellings) {
		spellings := strings.Split(unit, "/")
		for _, spelling := range spellings {
			if key, isListed := FoldUnit(strings.ToUpper(spelling) + "."); key != spellings[0] || !isListed {
				t.Errorf("%q has the key %q; expected %q", spelling, key, spellings[0])
			}
		}
	}
	if (Name{Unit: "bags"}).Fold() == (Name{Unit: "sacks"}).Fold() || (Name{Unit: "L"}).Fold() != (Name{Unit: "litres"}).Fold() {
		t.Error("Name.Fold does not follow the list of units")
	}
}
