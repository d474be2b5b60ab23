package supply

import (
	"cmp"
	"slices"
	"strings"
)

// ReceiptPrefix starts a reference that the receiver has numbered. Any other is the sender's.
const ReceiptPrefix = "receipt:"

// HasOtherReferences reports whether the references of two sheets show that they share no delivery. People add and omit
// letters, a year or a remark, so the numbers of one must not occur in the other. A receipt and a waybill cannot be compared.
func (r Report) HasOtherReferences(other Report) bool {
	otherNumbers := make([]string, len(other.References))
	for index, reference := range other.References {
		otherNumbers[index] = JoinNumbers(reference)
	}
	isReceipt := func(reference string) bool { return strings.HasPrefix(reference, ReceiptPrefix) }
	for _, reference := range r.References {
		numbers := JoinNumbers(reference)
		if slices.ContainsFunc(otherNumbers, func(text string) bool {
			return strings.Contains(text, numbers) ||
				strings.Contains(numbers, text)
		}) ||
			slices.ContainsFunc(other.References, func(text string) bool { return isReceipt(text) != isReceipt(reference) }) {
			return false
		}
	}
	return len(r.References) > 0 && len(other.References) > 0
}

// JoinNumbers returns "-2027-17-" for "wb2027-17". A reference without a number stands for itself.
func JoinNumbers(reference string) string {
	numbers := strings.FieldsFunc(reference, func(character rune) bool { return character < '0' || character > '9' })
	return "-" + cmp.Or(strings.Join(numbers, "-"), reference) + "-"
}
