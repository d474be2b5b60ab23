package supply

import (
	"bytes"
	"fmt"
	"strconv"
)

// The precision and range of a Quantity.
const (
	FractionDigits = 6
	IntegerDigits  = 12

	quantityScale = 1_000_000
	maxQuantity   = 1e12 * quantityScale
)

// Quantity is a number of millionths, so that sums are exact.
type Quantity int64

// Add returns the sum, or an error if it has more than IntegerDigits digits.
func (q Quantity) Add(other Quantity) (Quantity, error) {
	sum := q + other
	if max(sum, -sum) >= maxQuantity {
		return 0, fmt.Errorf("the total has more than %d digits", IntegerDigits)
	}
	return sum, nil
}

func (q Quantity) String() string { return string(q.AppendDigits(nil)) }

// AppendDigits writes a decimal point and never exactly three decimals, so that the
// text cannot be read as grouped thousands.
func (q Quantity) AppendDigits(text []byte) []byte {
	if q < 0 {
		text, q = append(text, '-'), -q
	}
	text = strconv.AppendInt(text, int64(q/quantityScale), 10)
	if q%quantityScale == 0 {
		return text
	}
	pointIndex := len(text)
	text = bytes.TrimRight(strconv.AppendInt(text, int64(quantityScale+q%quantityScale), 10), "0")
	if text[pointIndex] = '.'; len(text)-pointIndex == len(".125") {
		text = append(text, '0')
	}
	return text
}

// ParseDigits returns the Quantity with the given digits before and after the
// decimal mark, rounded to FractionDigits places.
func ParseDigits(integer, fraction string) (value Quantity, isValid bool) {
	if len(integer)+len(fraction) == 0 || len(integer) > IntegerDigits || !AreDigits(integer) || !AreDigits(fraction) {
		return 0, false
	}
	for index := range len(integer) {
		value = value*10 + Quantity(integer[index]-'0')
	}
	for index := range FractionDigits {
		value *= 10
		if index < len(fraction) {
			value += Quantity(fraction[index] - '0')
		}
	}
	if len(fraction) > FractionDigits && fraction[FractionDigits] >= '5' {
		value++
	}
	return value, true
}

// AreDigits reports whether text has only ASCII digits, or is empty.
func AreDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}
