package count

import (
	"errors"
	"io"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
)

const checkedSheet = "site,item,qty received,unit\nHilltop,Water,1200,L\nHilltop,Water,0.5,L\n\"Clinic, North\",Soap,0,\n"

func expectSelfCheckFailure(t *testing.T, fault string, inject func(sums *accumulator)) {
	t.Helper()
	result := ReadSheet(strings.NewReader(checkedSheet), supply.Options{})
	if err := result.WriteTotals(io.Discard); err != nil {
		t.Fatal(err)
	}
	inject(result.sums)
	if err := result.WriteTotals(io.Discard); !errors.Is(err, ErrSelfCheck) {
		t.Errorf("%s gave the error %v; expected ErrSelfCheck", fault, err)
	}
}

func TestSelfCheckFindsChangedTotalsAndNames(t *testing.T) {
	for bit := range 63 {
		expectSelfCheckFailure(t, "a flipped bit", func(sums *accumulator) { sums.groups[1].totals[decimalPoint] ^= 1 << bit })
	}
	expectSelfCheckFailure(t, "a changed name", func(sums *accumulator) { sums.groups[0].item.spelling = "Soup" })
	expectSelfCheckFailure(t, "a lost group", func(sums *accumulator) { sums.groups = sums.groups[1:] })
	expectSelfCheckFailure(t, "swapped totals", func(sums *accumulator) {
		sums.groups[0].totals, sums.groups[1].totals = sums.groups[1].totals, sums.groups[0].totals
	})
}

// A difference between the two computations would fail a correct sheet on every device.
func FuzzChecksumAgreesWithParser(f *testing.F) {
	for _, text := range []string{"1200", "1.234,5", "1 000", "(5)", "4-", "+.5", "0.12345678", "1.200E+03", "5e-2", "12 kg", "nil", "١٢٫٥", "1,00,000"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, quantity := range []writtenQuantity{parseQuantity(text), parseStoredNumber(text)} {
			var sums checksum
			key := groupKey{&term{}, &term{}, &term{}}
			sums.addQuantity(key, &quantity)
			for mark, value := range quantity.values {
				if quantity.isValid[mark] && sums[mark] != key.getWeight()*uint64(value) {
					t.Errorf("%q has the value %v under mark %d, and the checksum of another", text, value, mark)
				}
			}
		}
	})
}
