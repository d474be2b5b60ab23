package count

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// maxDecisionCount bounds the cached decisions of one column.
	maxDecisionCount = 256
	allNotesKey      = supply.FileKeyPrefix + "notes"
)

// areaReference is the first area of a site in one column.
type areaReference struct {
	hash      uint32
	rowNumber int32
}

// addSamples gives the columns that are asked about their samples, and adds those that the header lacks.
func (t *table) addSamples(h *header, row *sheet.Row) error {
	for index, cell := range row.Cells {
		if cell == "" {
			continue
		}
		if index >= len(h.columns) {
			if sheet.CleanText(cell) == "" {
				continue
			} else if index >= maxColumnCount {
				return fmt.Errorf("it has more than %d columns", maxColumnCount)
			}
			h.extendColumns(&t.asker, index+1)
		}
		if c := &h.columns[index]; len(c.samples) < maxSampleCount && (c.role == unknownRole || c.role > unitRole || c.isAnswered) {
			if text := sheet.CleanText(cell); !isBlank(text) {
				c.addSample(text[:min(len(text), maxCellSize)])
			}
		}
	}
	return nil
}

// readOtherCells applies the cells that are not the site, item, quantity or unit to r.
func (t *table) readOtherCells(h *header, row *sheet.Row, r *record) error {
	if err := t.addSamples(h, row); err != nil {
		return err
	}
	for index := range h.columns {
		c := &h.columns[index]
		if c.role != unknownRole && c.role <= unitRole || index >= len(row.Cells) && c.role != statusRole {
			continue
		}
		text, anomalies := row.GetText(index), row.GetProperties(index).Anomalies
		if c.role == statusRole || c.role == detailRole || c.role == otherChoiceRole {
			anomalies &^= sheet.HiddenColumn
		} else {
			anomalies &= sheet.StruckOut
		}
		if anomalies != 0 && text != "" && !r.quantity.isZero() {
			return fmt.Errorf("%s %s", h.describeColumn(index), anomalies.Describe())
		}
		if c.role == unknownRole || c.role == ignoredRole && c.check == noCheck {
			continue
		}
		if isBlank(text) {
			text = ""
		}
		if err := t.readCell(h, row, index, text, r); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) readCell(h *header, row *sheet.Row, index int, text string, r *record) (err error) {
	c := &h.columns[index]
	if text == "" && c.role != statusRole {
		return nil
	}
	if c.check != noCheck && text != c.lastText {
		if !passesCheck(c.check, text) {
			c.raiseDoubtAboutCell(row.Number, text)
			return nil
		}
		c.lastText = text
	}
	switch c.role {
	case detailRole:
		if r.name.Item != "" {
			r.name.Item += " (" + text + ")"
		}
	case areaRole:
		return t.checkArea(h, index, text, r)
	case lotRole:
		// A sum, because joined files can order their columns differently.
		r.lotHash += hashIdentifier(extendHash(0, c.keyPart), text)
	case referenceRole:
		if c.check == codeCheck || strings.ContainsFunc(text, unicode.IsDigit) { // "unknown" identifies no delivery
			r.reference, r.isReceipt = text, c.kind == receivedKind
		}
	case submissionRole:
		r.submissionHash = extendHash(r.submissionHash, text)
	case dateRole, timeRole, expiryRole:
		return t.readDateCell(h, row, index, text, r)
	case statusRole, noteRole:
		if r.quantity.isNumber() && r.quantity.isZero() {
			return nil
		}
		isExcluded, isDecided := c.decisions[text]
		if !isDecided {
			isExcluded, err = t.decideCell(h, index, text, row.Number)
			if c.decisions == nil || len(c.decisions) == maxDecisionCount {
				c.decisions = map[string]bool{}
			}
			if err == nil && len(text) <= maxCellSize {
				c.decisions[strings.Clone(text)] = isExcluded
			}
		}
		r.isExcluded = r.isExcluded || isExcluded
	}
	return err
}

func passesCheck(check cellCheck, text string) bool {
	switch check {
	case nameCheck:
		return !warningWords.hasWordOf(text) && !usableStatuses.hasCell(text)
	case codeCheck:
		return strings.ContainsFunc(text, unicode.IsDigit) && !warningWords.hasWordOf(text)
	case numberCheck:
		return strings.ContainsFunc(text, unicode.IsDigit) && !strings.ContainsFunc(text, unicode.IsLetter)
	}
	return categories.hasCell(text)
}

// decideCell reports whether a status or a note leaves its row out.
func (t *table) decideCell(h *header, index int, text string, rowNumber int) (isExcluded bool, err error) {
	c := &h.columns[index]
	if c.role == noteRole {
		location := fmt.Sprintf("Row %d", rowNumber)
		return t.askAboutNote(location, "note:"+c.keyPart+":", text, true)
	}
	if text == "" {
		c.blankRowNumber = cmp.Or(c.blankRowNumber, rowNumber)
		return t.getAnswer(c.getStatusKey("")) == skipValue, nil
	}
	c.hasStatus = true
	if !c.isAnswered && (usableStatuses.hasCell(text) || h.getKind() == receivedKind && receivedStatuses.hasCell(text)) {
		return false, nil
	}
	return t.askAboutStatus(c, text, fmt.Sprintf("In row %d, %s says %.100q.", rowNumber, h.describeColumn(index), text))
}

//go:noinline
func (c *column) getStatusKey(text string) string {
	return "status:" + c.keyPart + ":" + makeKeyPart(text)
}

func (t *table) askAboutStatus(c *column, text, observation string) (isExcluded bool, err error) {
	value, err := t.askOrRefuse(observation+" Do such rows count?", "Only a part of the quantity counts",
		makeChoices(c.getStatusKey(text), countValue, "Yes, the goods are there and can be used", skipValue,
			"No, leave out such rows")...)
	return value == skipValue, err
}

// askAboutNote shows a note in the report, and asks about it unless it is listed. isInRow means that it is about one row.
func (t *table) askAboutNote(location, keyPrefix, text string, isInRow bool) (isExcluded bool, err error) {
	if len(t.omissions.lines) < maxOmissionCount {
		t.omissions.addLine("%s has the note %.60q", strings.ToLower(location[:1])+location[1:], text)
	}
	if harmlessNotes.hasCell(text) {
		return false, nil
	}
	key := keyPrefix + makeKeyPart(text)
	choices := makeChoices(key, countValue, "No, it changes nothing")
	if isInRow {
		choices = append(choices, makeChoices(key, skipValue, "Yes, leave out the rows with this note")...)
	}
	// What a person has said about this note precedes what they have said about all.
	if value := t.options.Answers[key]; value != skipValue && value != editValue {
		choices = append(choices, makeChoices(allNotesKey, countValue,
			"I have read every note in this file, and none changes a count")...)
	}
	value, err := t.askOrRefuse(fmt.Sprintf("%s has the note %.200q. Does it change a count?", location, text),
		"Yes, it changes a quantity", choices...)
	return value == skipValue, err
}

// askAboutColumns follows the last row of h. suffix tells the columns of a second worksheet apart.
func (t *table) askAboutColumns(h *header, suffix string) {
	var unused []string
	for index := range h.columns {
		c, description := &h.columns[index], h.describeColumn(index)+suffix
		t.askAboutColumn(c, description)
		// KoboToolbox leaves _validation_status empty until someone reviews a submission.
		isBlankAsked := c.hasStatus && c.title != "_validation_status" || c.isAnswered ||
			t.options.Answers[c.getStatusKey("")] != ""
		if c.role == statusRole && c.blankRowNumber != 0 && isBlankAsked {
			if _, err := t.askAboutStatus(c, "", fmt.Sprintf("In row %d, %s is empty.", c.blankRowNumber,
				description)); err != nil {
				t.rowErrors = append(t.rowErrors, err)
			}
		}
		if (c.role == ignoredRole || c.role == movementRole) && len(c.samples) > 0 && !strings.HasPrefix(c.title, "_") {
			unused = append(unused, fmt.Sprintf("%s with %.20q", description, c.samples[0]))
		}
	}
	// A form can have hundreds of columns.
	const maxListedCount = 8
	if len(unused) > maxListedCount {
		unused = append(unused[:maxListedCount], fmt.Sprintf("and %d more", len(unused)-maxListedCount))
	}
	if len(unused) > 0 {
		t.omissions.addLine("did not use %s", strings.Join(unused, ", "))
	}
}

// checkArea refuses a site that has two values in a column of areas.
func (t *table) checkArea(h *header, index int, text string, r *record) error {
	const areaSize = 10 // with the spare capacity of its slice
	c, site := &h.columns[index], t.sums.internTerm(&t.sums.sites, r.name.Site)
	areas, hash := t.areas[c.keyPart], uint32(hashField(supply.AppendFoldedName(make([]byte, 0, 64), text)))
	for len(areas) <= int(site.index) && t.sums.termsSize <= maxTermsSize {
		areas, t.sums.termsSize = append(areas, areaReference{}), t.sums.termsSize+areaSize
		t.areas[c.keyPart] = areas
	}
	switch {
	case len(areas) <= int(site.index): // checkLimits refuses the sheet
	case areas[site.index].rowNumber == 0:
		areas[site.index] = areaReference{hash, int32(r.rowNumber)}
	case areas[site.index].hash != hash:
		return fmt.Errorf("%s says %.60q, but has another value for the site %.60q in row %d; give two sites different names",
			h.describeColumn(index), text, r.name.Site, areas[site.index].rowNumber)
	}
	return nil
}
