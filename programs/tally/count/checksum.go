package count

import (
	"errors"

	"cepheid.example/ceres/internal/crew/supply"
)

// ErrSelfCheck reports that the output contradicts the input, which cannot happen on a correct machine.
var ErrSelfCheck = errors.New("the self-check failed: the digits of the output are not the sums of the digits of the input")

// checksum is, under each decimalMark, the sum of weight × quantity over the counted rows, plus the weight of each group,
// modulo 2^64. The weight is an odd hash of the row's names, so any one changed total or name changes the sum.
//
// It is computed from the text of each quantity, and again from the bytes of the output. It shares no arithmetic with the
// totals, and multiplies each digit by the weight, so no copy of a quantity exists that one fault could change with the total.
type checksum [2]uint64

func computeWeight(siteHash, itemHash, unitHash uint64) uint64 {
	return combineHashes(siteHash, itemHash, unitHash) | 1
}

func (k groupKey) getWeight() uint64 {
	return computeWeight(k.site.fieldHash, k.item.fieldHash, k.unit.fieldHash)
}

func (c *checksum) addGroup(key groupKey) {
	weight := key.getWeight()
	c[decimalPoint] += weight
	c[decimalComma] += weight
}

func (c *checksum) addQuantity(key groupKey, quantity *writtenQuantity) {
	weight := key.getWeight()
	product := multiplyDigits(quantity.digits, '.', weight)
	c[decimalPoint] += product
	if !quantity.hasFixedMark {
		product = multiplyDigits(quantity.digits, ',', weight)
	}
	c[decimalComma] += product
}

// multiplyDigits returns weight times the millionths of a valid number without an exponent or a unit.
func multiplyDigits[Text string | []byte](text Text, mark byte, weight uint64) (product uint64) {
	fractionDigitCount, isInFraction, isNegative := 0, false, false
	for index := range len(text) {
		switch character := text[index]; {
		case character == mark:
			isInFraction = true
		case character == '-' || character == '(':
			isNegative = true
		case character < '0' || character > '9':
		case fractionDigitCount < supply.FractionDigits:
			product = 10*product + weight*uint64(character-'0')
			if isInFraction {
				fractionDigitCount++
			}
		default:
			fractionDigitCount++
			if fractionDigitCount == supply.FractionDigits+1 && character >= '5' {
				product += weight
			}
		}
	}
	for ; fractionDigitCount < supply.FractionDigits; fractionDigitCount++ {
		product *= 10
	}
	if isNegative {
		return -product
	}
	return product
}

// hashField is FNV-1a.
func hashField[Text string | []byte](text Text) uint64 {
	hash := uint64(fnvOffsetBasis)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * fnvPrime
	}
	return hash
}

// computeLineChecksum returns the part of the checksum that one line of the output stands for.
func computeLineChecksum(line []byte) uint64 {
	var fields [4][]byte
	fieldCount, start, isQuoted := 0, 0, false
	for index, character := range line {
		if character == '"' {
			isQuoted = !isQuoted
		} else if (character == ',' || character == '\n') && !isQuoted && fieldCount < len(fields) {
			fields[fieldCount], fieldCount, start = line[start:index], fieldCount+1, index+1
		}
	}
	weight := computeWeight(hashField(fields[0]), hashField(fields[1]), hashField(fields[3]))
	return weight + multiplyDigits(fields[2], '.', weight)
}
