package count

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
)

// decimalMark is a convention for writing numbers. The other mark groups thousands.
type decimalMark int

const (
	decimalPoint decimalMark = iota
	decimalComma
)

// quantities holds a value under each decimalMark, because which one a file
// uses may be known only at its last row.
type quantities [2]supply.Quantity

func (q *quantities) add(values quantities) (err error) {
	for mark, value := range values {
		q[mark], err = q[mark].Add(value)
		if err != nil {
			return err
		}
	}
	return nil
}

// writtenQuantity is a parsed quantity cell. Its zero value is a cell that is not a number.
type writtenQuantity struct {
	values  quantities
	isValid [2]bool
	// unit is the unit that follows the number in the cell, if any.
	unit string
	// digits is the number's text for the checksum. hasFixedMark means that its mark is a point, if it has one.
	digits       string
	hasFixedMark bool
}

func (w *writtenQuantity) isNumber() bool { return w.isValid[decimalPoint] || w.isValid[decimalComma] }

func (w *writtenQuantity) isZero() bool { return w.values == quantities{} }

func (w *writtenQuantity) isNegative() bool {
	return min(w.values[decimalPoint], w.values[decimalComma]) < 0
}

// equals reports whether the cell equals sum under a mark with which it is valid.
func (w *writtenQuantity) equals(sum quantities) bool {
	return w.isValid[decimalPoint] && w.values[decimalPoint] == sum[decimalPoint] || w.isValid[decimalComma] && w.values[decimalComma] == sum[decimalComma]
}

//go:noinline
func isQuantity(text string) bool { return new(parseQuantity(text)).isNumber() }

// parseQuantity parses a number that a person typed, optionally followed by a known unit.
func parseQuantity(text string) (result writtenQuantity) {
	// The usual cases are an integer, and a number whose mark cannot group thousands.
	size := 0
	for size < len(text) && text[size]-'0' <= 9 {
		size++
	}
	if size == len(text) {
		if value, isValid := supply.ParseDigits(text, ""); isValid {
			return writtenQuantity{values: quantities{value, value}, isValid: [2]bool{true, true}, digits: text, hasFixedMark: true}
		}
	} else if mark := text[size]; (mark == '.' || mark == ',') && len(text)-size <= len(".00") {
		if value, isValid := supply.ParseDigits(text[:size], text[size+1:]); isValid {
			index := decimalPoint
			if mark == ',' {
				index = decimalComma
			}
			result.values[index], result.isValid[index], result.digits = value, true, text
			return result
		}
	}
	if !supply.IsASCII(text) {
		text = strings.Map(convertDigit, text)
	}
	if last := len(text) - 1; last > 0 && (text[last] < '0' || text[last] > '9') {
		if zeroCells.hasCell(text) {
			return writtenQuantity{isValid: [2]bool{true, true}}
		}
		if index := strings.IndexFunc(text, unicode.IsLetter); index > 0 && isListedUnit(text[index:]) {
			text, result.unit = strings.TrimSpace(text[:index]), text[index:]
		}
	}
	result.values[decimalPoint], result.isValid[decimalPoint] = parseDecimal(text, ".", ",")
	result.values[decimalComma], result.isValid[decimalComma] = parseDecimal(text, ",", ".")
	result.digits = text
	if result.isNumber() && strings.ContainsAny(text, "Ee") { // it is valid under one mark, or has the same value under both
		result.digits, result.hasFixedMark = cmp.Or(result.values[decimalPoint], result.values[decimalComma]).String(), true
	}
	return result
}

// parseStoredNumber parses a workbook's floating-point number, which has no ambiguous mark.
func parseStoredNumber(text string) writtenQuantity {
	if supply.AreDigits(text) {
		return parseQuantity(text)
	}
	number, err := strconv.ParseFloat(text, 64)
	digits := strconv.FormatFloat(number, 'f', -1, 64)
	value, isValid := parseDecimal(digits, ".", ",")
	isValid = isValid && err == nil
	return writtenQuantity{values: quantities{value, value}, isValid: [2]bool{isValid, isValid}, digits: digits, hasFixedMark: true}
}

// convertDigit maps Arabic, Persian, Devanagari, Bengali, Myanmar and full-width digits and their marks to ASCII.
func convertDigit(character rune) rune {
	for _, zero := range [...]rune{0x660, 0x6f0, 0x966, 0x9e6, 0x1040, 0xff10} {
		if character >= zero && character <= zero+9 {
			return '0' + character - zero
		}
	}
	switch character {
	case '\u066b', '\uff0e':
		return '.'
	case '\u066c', '\u2019':
		return '\''
	case '\u2212', '\uff0d':
		return '-'
	}
	return character
}

// startsWithNumber reports whether text could be a quantity, valid or not.
func startsWithNumber(text string) bool {
	for _, character := range text {
		switch character {
		case '"', '+', '-', '\u2212', '(', '.', ',', ' ':
		default:
			return unicode.IsDigit(character)
		}
	}
	return false
}

// cellReference is the zero value if there is no such cell.
type cellReference struct {
	text      string
	rowNumber int
}

// markDetector infers a file's decimal mark from its quantities.
type markDetector struct {
	// counterexamples holds the first quantity that is invalid under each mark.
	counterexamples [2]cellReference
	// ambiguous is the first quantity with a different value under each mark.
	ambiguous cellReference
}

// addEvidence reports whether it has kept the quantity.
func (d *markDetector) addEvidence(quantity *writtenQuantity, text string, rowNumber int) bool {
	var evidence *cellReference
	switch {
	case !quantity.isValid[decimalPoint]:
		evidence = &d.counterexamples[decimalPoint]
	case !quantity.isValid[decimalComma]:
		evidence = &d.counterexamples[decimalComma]
	case quantity.values[decimalPoint] != quantity.values[decimalComma]:
		evidence = &d.ambiguous
	}
	if evidence == nil || evidence.rowNumber != 0 {
		return false
	}
	*evidence = cellReference{strings.Clone(text), rowNumber}
	return true
}

func (d *markDetector) getDecimalMark() (decimalMark, error) {
	withComma, withPoint := d.counterexamples[decimalPoint], d.counterexamples[decimalComma]
	switch {
	case withComma.rowNumber != 0 && withPoint.rowNumber != 0:
		return 0, fmt.Errorf("row %d writes %q in the decimal point format and row %d writes %q in the decimal comma format; use one",
			withPoint.rowNumber, withPoint.text, withComma.rowNumber, withComma.text)
	case withComma.rowNumber != 0:
		return decimalComma, nil
	case withPoint.rowNumber == 0 && d.ambiguous.rowNumber != 0:
		return 0, fmt.Errorf("row %d: the quantity %q is ambiguous; remove the separator if it groups thousands, or append a 0 if it is a decimal mark",
			d.ambiguous.rowNumber, d.ambiguous.text)
	default:
		return decimalPoint, nil
	}
}

// parseDecimal parses a signed number and rounds it to supply.FractionDigits places.
func parseDecimal(text, mark, groupSeparator string) (value supply.Quantity, isValid bool) {
	if integer, fraction, _ := strings.Cut(text, mark); supply.AreDigits(integer) && supply.AreDigits(fraction) {
		return supply.ParseDigits(integer, fraction) // the usual case, several times faster
	}
	text, sign := cutSign(text)
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToUpper(text), "E")
	integer, fraction, _ := strings.Cut(mantissa, mark)
	if hasExponent {
		// A spreadsheet shows 123456 as 1.23E+05, so all integer digits must be present.
		exponent, err := strconv.Atoi(exponentText)
		if err != nil || integer == "" || !supply.AreDigits(integer) || exponent > len(fraction) || exponent < -maxCellSize {
			return 0, false
		}
		digits := strings.Repeat("0", max(0, -exponent)) + integer + fraction
		pointIndex := len(integer) + max(0, exponent)
		integer, fraction = digits[:pointIndex], digits[pointIndex:]
	}
	integer = removeGrouping(integer, groupSeparator)
	value, isValid = supply.ParseDigits(integer, fraction)
	return sign * value, isValid
}

func cutSign(text string) (magnitude string, sign supply.Quantity) {
	if strings.HasSuffix(text, ",-") || strings.HasSuffix(text, ".-") { // the dash may stand for zero decimals
		return text, 1
	}
	for _, minus := range [...]struct{ prefix, suffix string }{{"-", ""}, {"", "-"}, {"(", ")"}} {
		if strings.HasPrefix(text, minus.prefix) && strings.HasSuffix(text, minus.suffix) {
			return text[len(minus.prefix) : len(text)-len(minus.suffix)], -1
		}
	}
	return strings.TrimPrefix(text, "+"), 1
}

// removeGrouping removes the separators of 1,234,567 or the Indian 12,34,567.
// It returns any other text unchanged.
func removeGrouping(integer, groupSeparator string) string {
	if len(integer) < len("1,000") || !supply.AreDigits(integer[len(integer)-3:]) {
		return integer
	}
	for _, separator := range [...]string{groupSeparator, " ", "'"} {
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
