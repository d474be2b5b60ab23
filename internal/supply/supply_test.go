package supply

import (
	"bytes"
	"slices"
	"testing"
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
