package main

import (
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// role is what a column holds.
type role int

const (
	siteRole role = iota
	itemRole
	quantityRole
	unitRole
	packSizeRole
	moneyRole
	// metadataRole is a column of dates, codes or names, whose numbers are not quantities.
	metadataRole
	noRole

	// countedRoleCount is the number of roles that appear in the output.
	countedRoleCount = unitRole + 1
)

var roleNames = [countedRoleCount]string{"site", "item", "quantity", "unit"}

// rank orders the columns of one role.
type rank int

const (
	// codeRank is a title such as "Item code".
	codeRank rank = iota
	// secondaryRank is a title such as "Warehouse" or "Received".
	secondaryRank
	// qualifiedRank is a quantity title such as "Qty received" or "Amount", which excludes no other.
	qualifiedRank
	primaryRank
)

// column is the meaning of a title or an HXL hashtag.
type column struct {
	title string
	role  role
	rank  rank
	// unit is the unit that a quantity title names.
	unit string
	// mayBeMoney marks "Amount" and #value.
	mayBeMoney bool
	// isVague marks a quantity title such as "Count" or "Stock", beside which any other number may be the quantity.
	isVague bool
	// isWeight marks a quantity title such as "Weight" or "kg", which does not contradict another quantity.
	isWeight bool
	// isArea marks a title such as "District" or "Site code", and isCurrency one such as "Currency".
	isArea, isCurrency bool
	// problem says why the column cannot be used, although it competes for its role.
	problem string
	// words is the union of the kinds of the title's words.
	words wordKind
	kind  quantityKind
	// isFlag marks a title such as "Expired?" or "Arrived", whose cells can say yes or no.
	isFlag       bool
	isLineNumber bool
	// isWaybill marks the number of a document that belongs to one delivery.
	isWaybill bool

	// The fields below depend on the rest of the sheet.
	distinction distinction
	titleHash   uint64
	// isSuperseded marks a quantity that is known not to be the stock, such as "Issued" on a stock card.
	isSuperseded bool
	// isPastEvent marks a title such as "Manufacture date", in a sheet with expiry dates.
	isPastEvent bool
	// isListed means that omissionList has seen the column.
	isListed bool
}

// titleWords is a title split into words.
type titleWords struct {
	words []string
	kinds []wordKind
	union wordKind
}

func newTitleWords(words []string) titleWords {
	t := titleWords{words: words, kinds: make([]wordKind, len(words))}
	for index, word := range words {
		t.kinds[index] = getWordKind(word)
		if t.kinds[index].has(codeWord) && index+1 < len(words) && strings.EqualFold(words[index+1], "of") {
			t.kinds[index] = countWord // "Number of bags"
		}
		if index > 0 && strings.EqualFold(word, "store") && strings.EqualFold(words[index-1], "in") {
			t.kinds[index] = stockWord
		}
		t.union |= t.kinds[index]
	}
	return t
}

// findOtherWord returns the first word that is neither neutral nor of the kinds, or "".
//
//go:noinline
func (t titleWords) findOtherWord(kinds wordKind) string {
	index := slices.IndexFunc(t.kinds, func(kind wordKind) bool { return !kind.has(kinds | neutralWord) })
	if index < 0 {
		return ""
	}
	return t.words[index]
}

//go:noinline
func (t titleWords) hasOnly(kinds wordKind) bool { return t.findOtherWord(kinds) == "" }

// hasDefinite disregards the words that can be neutral, such as that of "Unit of issue".
func (t titleWords) hasDefinite(kinds wordKind) bool {
	return slices.ContainsFunc(t.kinds, func(kind wordKind) bool { return kind.has(kinds) && !kind.has(neutralWord) })
}

const (
	anySiteWord     = siteWord | otherSiteWord
	anyItemWord     = itemWord | otherItemWord
	anyQuantityWord = quantityWord | countWord | amountWord
	anyUnitName     = measureWord | packagingWord
	metadataWord    = unrelatedWord | dateWord | expiryWord | personWord | lotWord | identifierWord
	// quantityTitleWord is any word that a usable quantity title may have.
	quantityTitleWord = anyQuantityWord | stateWord | weightWord | anyUnitName | unitWord | anyItemWord
)

func classifyTitle(title string) column {
	if title == "#" {
		return column{role: metadataRole, isLineNumber: true}
	}
	t := newTitleWords(splitWords(title))
	result := t.chooseRole(title)
	result.isArea, result.words = t.isArea(), t.union
	result.isLineNumber = t.union.has(codeWord|lineNumberWord) && t.hasOnly(codeWord|lineNumberWord) && !t.union.has(identifierWord) && !strings.EqualFold(title, "number")
	result.isFlag = t.hasDefinite(stateWord|cancelledWord) && t.hasOnly(stateWord|cancelledWord|yesWord|noWord) && result.role != metadataRole
	if !strings.EqualFold(strings.TrimRight(title, " 0123456789"), "other") {
		result.words &^= ignoredWord
	}
	if word := findDoubtfulWord(title, notStockWord); result.role == itemRole && word != "" {
		result.problem = describeNotStock(word)
	}
	result.isWaybill = t.isWaybill()
	result.isCurrency = t.union.has(currencyWord) && t.hasOnly(currencyWord|codeWord)
	return result
}

const (
	// documentWords title the number of one delivery, directly beside a codeWord.
	documentWords = " dispatch despatch delivery receipt document doc voucher transfer tracking ticket manifest slip challan docket awb cmr bol grv guia remision albaran bordereau "
	// sharedReferenceWords title a reference that several deliveries share.
	sharedReferenceWords = " po purchase contract agreement project programme program grant fund appeal donor request requisition catalogue catalog part funding " +
		"type truck vehicle driver customer client shelf bin budget account "
)

// isWaybill matches "Waybill", "WB no", "Delivery note", "Goods receipt no" and "Ref", but not "Supplier ref" or
// the French "Référence", which is an item's code.
func (t titleWords) isWaybill() bool {
	if t.union.has(batchWord | dateWord | anyQuantityWord) {
		return false
	}
	title := " " + strings.ToLower(strings.Join(t.words, " "))
	for _, phrase := range [...]string{" wb ", " dn ", " way bill", " delivery note", " delivery no ", " delivery number", " received note", " bon de livraison"} {
		if strings.Contains(title+" ", phrase) {
			return true
		}
	}
	for index, kind := range t.kinds {
		if kind.has(identifierWord) && !strings.HasPrefix(removeAccents(strings.ToLower(t.words[index])), "ref") {
			return true
		}
	}
	if t.union.has(identifierWord) && !strings.Contains(title, " réf") && (t.hasOnly(identifierWord|codeWord|inflowWord) || strings.HasPrefix(title, " our ref")) {
		return true
	}
	return t.hasDocumentNumber() && !t.union.has(itemWord|siteWord|areaWord|unrelatedWord|personWord) && !hasListedWord(title, sharedReferenceWords)
}

// hasDocumentNumber matches "Receipt no", "Delivery order no" and "Número de guía", but not "Delivery team no".
func (t titleWords) hasDocumentNumber() bool {
	isAfterDocument, isAfterCode := false, false
	for index, word := range t.words {
		isDocument, isCode := isListed(word, documentWords), t.kinds[index].has(codeWord|identifierWord)
		if isDocument && isAfterCode || isCode && isAfterDocument {
			return true
		}
		if isDocument || !isListed(word, " note order form de du da do of ") {
			isAfterDocument, isAfterCode = isDocument, isCode
		}
	}
	return false
}

// isArea ignores numbers, as in "Admin 2".
func (t titleWords) isArea() bool {
	if !t.union.has(areaWord | codeWord) {
		return false
	}
	t = newTitleWords(slices.DeleteFunc(slices.Clone(t.words), supply.AreDigits))
	return t.union.has(areaWord) && t.hasOnly(areaWord|codeWord|unitWord) || t.union.has(siteWord) && t.union.has(codeWord) && t.hasOnly(siteWord|codeWord)
}

func (t titleWords) chooseRole(title string) column {
	hasSlash := strings.Contains(title, "/")
	switch {
	case getWordKind(strings.Join(t.words, "")).has(unitWord): // "U/M", "U.O.M." and "Unit(s)"
		return column{role: unitRole, rank: primaryRank}
	case t.union.has(moneyWord | currencyWord):
		return column{role: moneyRole}
	case t.union.has(packSizeWord) && t.union.has(metadataWord|anySiteWord):
		return column{role: metadataRole} // "Qty per household"
	case t.isPackSize(hasSlash):
		return column{role: packSizeRole}
	case t.isUnitOfQuantity() && !strings.ContainsAny(title, "([/"):
		return column{role: unitRole, rank: primaryRank}
	case t.union.has(thresholdWord):
		return column{role: metadataRole}
	case t.union.has(quantityWord), t.union.has(countWord|amountWord) && t.hasOnly(quantityTitleWord):
		return t.makeQuantityColumn()
	case t.union.has(metadataWord):
		return column{role: metadataRole}
	case t.union.has(unitWord) && !t.hasDefinite(stateWord):
		return t.makeUnitColumn()
	case t.union.has(anyItemWord) && t.hasOnly(anyItemWord|stateWord|codeWord):
		return column{role: itemRole, rank: t.getNameRank(itemWord)}
	case t.union.has(anySiteWord) && t.hasOnly(anySiteWord|codeWord):
		return column{role: siteRole, rank: t.getNameRank(siteWord)}
	case t.union.has(stateWord|weightWord|anyUnitName) && t.hasOnly(quantityTitleWord), strings.EqualFold(title, "in"):
		return t.makeQuantityColumn()
	case t.union.has(codeWord) && !strings.EqualFold(title, "number"):
		return column{role: metadataRole}
	}
	return column{role: noRole}
}

// isPackSize matches "Pack size", "Qty per box", "kg/bag" and "Unit weight".
func (t titleWords) isPackSize(hasSlash bool) bool {
	isRatio := hasSlash && len(t.kinds) == 2 && t.kinds[0].has(quantityWord|anyUnitName) && t.kinds[1].has(packagingWord|unitWord)
	return isRatio || t.union.has(packSizeWord) || len(t.kinds) > 1 && t.kinds[0].has(unitWord) && t.kinds[1].has(weightWord)
}

// isUnitOfQuantity matches "Quantity unit" and "Unit of quantity", and not "Number of units".
func (t titleWords) isUnitOfQuantity() bool {
	if len(t.kinds) < 2 || !t.hasOnly(anyQuantityWord|unitWord|anyItemWord) {
		return false
	}
	last := len(t.kinds) - 1
	return t.kinds[last].has(unitWord) && t.kinds[last-1].has(anyQuantityWord) || t.kinds[0].has(unitWord) && t.kinds[1].has(neutralWord)
}

func (t titleWords) getNameRank(primaryKind wordKind) rank {
	switch {
	case t.union.has(codeWord):
		return codeRank
	case t.hasOnly(primaryKind):
		return primaryRank
	}
	return secondaryRank
}

func (t titleWords) makeUnitColumn() column {
	const unitTitleWord = unitWord | anyUnitName | anyItemWord
	result := column{role: unitRole, rank: primaryRank}
	if !t.hasOnly(unitTitleWord) {
		result.rank = secondaryRank
	}
	if word := t.findOtherWord(unitTitleWord | codeWord); word != "" && !strings.EqualFold(word, "type") {
		result.problem = `may hold units; title it "unit" if it does, and rename it otherwise`
	}
	return result
}

func (t titleWords) makeQuantityColumn() column {
	result := column{role: quantityRole, rank: secondaryRank, mayBeMoney: t.union.has(amountWord) && t.hasOnly(amountWord)}
	result.isVague, result.isWeight = !t.union.has(quantityWord), t.union.has(weightWord|anyUnitName)
	if t.union.has(quantityWord) && t.hasOnly(quantityWord|anyUnitName|unitWord|itemWord) {
		result.rank = primaryRank
	} else if t.union.has(anyQuantityWord) {
		result.rank = qualifiedRank
	}
	unclearWord := t.findOtherWord(quantityTitleWord)
	for index, word := range t.words {
		if !t.kinds[index].has(anyUnitName) {
			continue
		}
		if result.unit != "" && !strings.EqualFold(result.unit, "metric") {
			unclearWord = word
		}
		result.unit = strings.TrimSpace(result.unit + " " + word)
	}
	if unclearWord != "" {
		result.problem = fmt.Sprintf(`has the word %q, which may be a unit or a scale; title it "quantity", and put units in a column "unit"`, unclearWord)
	}
	result.kind = t.getQuantityKind()
	if word := findDoubtfulWord(strings.Join(t.words, " "), 0); word != "" {
		result.problem = describeNotStock(word)
	} else if !result.kind.isCounted() {
		result.problem = describeNotStock(t.words[slices.IndexFunc(t.kinds, func(kind wordKind) bool { return kind.has(notStockWord) })])
	}
	return result
}

//go:noinline
func describeNotStock(word string) string {
	return fmt.Sprintf(`says %q, so it may not be stock on hand or received; send the stock in a column "stock on hand", or delete that word if it is stock`, word)
}

// classifyHashtag reads an HXL hashtag with its attributes, such as "#item +name".
func classifyHashtag(hashtag string) column {
	words := strings.FieldsFunc(strings.ToLower(hashtag), func(r rune) bool { return r == '#' || r == '+' || r == ' ' })
	// An attribute such as +i_fr gives the language, and +v_pcode the vocabulary.
	words = slices.DeleteFunc(words, func(word string) bool { return strings.HasPrefix(word, "i_") || strings.HasPrefix(word, "v_") })
	if len(words) == 0 {
		return column{role: noRole}
	}
	result := classifyHashtagWords(words)
	result.words = newTitleWords(words).union
	return result
}

func classifyHashtagWords(words []string) column {
	tag, attributes := words[0], newTitleWords(words[1:])
	switch {
	case tag == "loc" && attributes.union.has(codeWord):
		return column{role: siteRole, rank: codeRank, isArea: true}
	case getWordKind(tag).has(areaWord):
		return column{role: noRole, isArea: true}
	case tag == "loc" && !slices.Contains(words, "type"):
		return column{role: siteRole, rank: primaryRank}
	case tag == "value" && attributes.hasOnly(quantityTitleWord):
		// The standard defines #value as money, but sheets also use it for quantities.
		result := attributes.makeQuantityColumn()
		result.mayBeMoney = !attributes.union.has(quantityWord | anyUnitName)
		return result
	case tag == "item" && slices.Contains(words, "num"):
		words[slices.Index(words, "num")] = "quantity"
	case tag != "item" && !newTitleWords(words).union.has(anyQuantityWord|unitWord|moneyWord|currencyWord):
		return column{role: noRole}
	}
	return classifyTitle(strings.Join(words, " "))
}

// describeUnknownHashtag returns the problem of a quantity whose hashtag, such as #inneed, is not known to mean stock or deliveries.
func describeUnknownHashtag(hashtag string) string {
	for _, word := range splitWords(strings.ToLower(hashtag)) {
		kind := getWordKind(word)
		if kind.has(notStockWord) || !kind.has(quantityTitleWord|neutralWord|codeWord) && word != "indicator" && word != "output" && word != "x" {
			return describeNotStock(word)
		}
	}
	return ""
}

// isHashtag reports whether text has the syntax of an HXL hashtag.
func isHashtag(text string) bool {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	name, hasPrefix := strings.CutPrefix(text, "#")
	if !hasPrefix {
		return false
	}
	for part := range strings.SplitSeq(strings.ToLower(name), "+") {
		part = strings.TrimSpace(part)
		if strings.IndexAny(part, letters) != 0 || strings.Trim(part, letters+"0123456789_") != "" {
			return false
		}
	}
	return true
}
