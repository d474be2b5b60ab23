package main

import (
	"fmt"
	"strconv"
	"strings"
)

// Quantities are integers in millionths, so that sums are exact.
const (
	fractionDigits = 6
	quantityScale  = 1_000_000
	integerDigits  = 12
	maxQuantity    = 1e12 * quantityScale
)

// decimalMark is a convention for writing numbers. The other mark groups thousands.
type decimalMark int

const (
	decimalPoint decimalMark = iota
	decimalComma
)

// quantities holds a value under each decimalMark, because which one a file
// uses may be known only at its last row.
type quantities [2]int64

func (q *quantities) add(values quantities) error {
	for mark, value := range values {
		if q[mark] += value; max(q[mark], -q[mark]) >= maxQuantity {
			return fmt.Errorf("the total has more than %d digits", integerDigits)
		}
	}
	return nil
}

// cellReference is the zero value if there is no such cell.
type cellReference struct {
	text      string
	rowNumber int
}

// quantityParser infers a file's decimal mark from its quantities.
type quantityParser struct {
	// counterexamples holds the first quantity that is invalid under each mark.
	counterexamples [2]cellReference
	// ambiguous is the first quantity with a different value under each mark.
	ambiguous cellReference
}

func (p *quantityParser) parseQuantity(text string, rowNumber int) (quantities, error) {
	pointValue, isPointValid := parseDecimal(text, ".", ",")
	commaValue, isCommaValid := parseDecimal(text, ",", ".")
	var evidence *cellReference
	switch {
	case !isPointValid && !isCommaValid:
		return quantities{}, fmt.Errorf("the quantity %q is not an exact number of at most %d digits; a unit goes in the column \"unit\"", text, integerDigits)
	case !isPointValid:
		evidence = &p.counterexamples[decimalPoint]
	case !isCommaValid:
		evidence = &p.counterexamples[decimalComma]
	case pointValue != commaValue:
		evidence = &p.ambiguous
	}
	if evidence != nil && evidence.rowNumber == 0 {
		*evidence = cellReference{text, rowNumber}
	}
	return quantities{pointValue, commaValue}, nil
}

func (p *quantityParser) getDecimalMark() (decimalMark, error) {
	withComma, withPoint := p.counterexamples[decimalPoint], p.counterexamples[decimalComma]
	switch {
	case withComma.rowNumber != 0 && withPoint.rowNumber != 0:
		return 0, fmt.Errorf("row %d writes %q in the decimal point format and row %d writes %q in the decimal comma format; use one",
			withPoint.rowNumber, withPoint.text, withComma.rowNumber, withComma.text)
	case withComma.rowNumber != 0:
		return decimalComma, nil
	case withPoint.rowNumber == 0 && p.ambiguous.rowNumber != 0:
		return 0, fmt.Errorf("row %d: the quantity %q is ambiguous; remove the separator if it groups thousands, or append a 0 if it is a decimal mark",
			p.ambiguous.rowNumber, p.ambiguous.text)
	default:
		return decimalPoint, nil
	}
}

// parseDecimal parses a signed number and rounds it to fractionDigits places.
func parseDecimal(text, mark, groupSeparator string) (value int64, isValid bool) {
	if integer, fraction, _ := strings.Cut(text, mark); areDigits(integer) && areDigits(fraction) {
		return parseDigits(integer, fraction) // the usual case, several times faster
	}
	text, sign := cutSign(text)
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToUpper(text), "E")
	integer, fraction, _ := strings.Cut(mantissa, mark)
	if hasExponent {
		// A spreadsheet shows 123456 as 1.23E+05, so all integer digits must be present.
		exponent, err := strconv.Atoi(exponentText)
		if err != nil || integer == "" || exponent > len(fraction) || exponent < -maxCellSize {
			return 0, false
		}
		digits := strings.Repeat("0", max(0, -exponent)) + integer + fraction
		pointIndex := len(integer) + max(0, exponent)
		integer, fraction = digits[:pointIndex], digits[pointIndex:]
	}
	integer = removeGrouping(integer, groupSeparator)
	value, isValid = parseDigits(integer, fraction)
	return sign * value, isValid
}

func areDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}

func parseDigits(integer, fraction string) (value int64, isValid bool) {
	if len(integer)+len(fraction) == 0 || len(integer) > integerDigits || !areDigits(integer) || !areDigits(fraction) {
		return 0, false
	}
	for _, digit := range integer {
		value = value*10 + int64(digit-'0')
	}
	for index := range fractionDigits {
		if value *= 10; index < len(fraction) {
			value += int64(fraction[index] - '0')
		}
	}
	if len(fraction) > fractionDigits && fraction[fractionDigits] >= '5' {
		value++
	}
	return value, true
}

func cutSign(text string) (magnitude string, sign int64) {
	for _, minus := range [...]struct{ prefix, suffix string }{{"-", ""}, {"\u2212", ""}, {"", "-"}, {"(", ")"}} {
		if strings.HasPrefix(text, minus.prefix) && strings.HasSuffix(text, minus.suffix) {
			return text[len(minus.prefix) : len(text)-len(minus.suffix)], -1
		}
	}
	return strings.TrimPrefix(text, "+"), 1
}

// removeGrouping removes the separators of 1,234,567 or the Indian 12,34,567.
// It returns any other text unchanged.
func removeGrouping(integer, groupSeparator string) string {
	if len(integer) < len("1,000") || !areDigits(integer[len(integer)-3:]) {
		return integer
	}
	for _, separator := range [...]string{groupSeparator, " ", "'", "\u2019"} {
		if !strings.Contains(integer, separator) {
			continue
		}
		groups := strings.Split(integer, separator)
		first, last := groups[0], groups[len(groups)-1]
		isGrouped := len(first) >= 1 && len(first) <= 3 && first[0] != '0' && len(last) == 3
		for _, middle := range groups[1 : len(groups)-1] {
			isGrouped = isGrouped && len(middle) == len(groups[1]) && len(middle) >= max(2, len(first)) && len(middle) <= 3
		}
		if isGrouped {
			return strings.Join(groups, "")
		}
	}
	return integer
}

// formatQuantity writes a decimal point and never exactly three decimals, so
// that the output is unambiguous as input.
func formatQuantity(value int64) string {
	magnitude := max(value, -value)
	text := strconv.FormatInt(magnitude/quantityScale, 10)
	fraction := strings.TrimRight(fmt.Sprintf("%0*d", fractionDigits, magnitude%quantityScale), "0")
	if len(fraction) == 3 {
		fraction += "0"
	}
	if fraction != "" {
		text += "." + fraction
	}
	if value < 0 {
		return "-" + text
	}
	return text
}
