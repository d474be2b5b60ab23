package count

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// maxRowErrorCount limits the rows that one run reports, so that they fit an outcome's stderr.
const maxRowErrorCount = 8

// table counts the rows of one CSV file or worksheet.
type table struct {
	asker
	template string
	header   *header
	// sectionCount counts the headers that have had a row below them. isInSection means that the current one has.
	sectionCount uint32
	isInSection  bool
	// missingRole is a role that the current header lacks. Its rows then only give samples for the questions.
	missingRole role
	// hasStock and hasDeliveries describe the headers so far.
	hasStock, hasDeliveries bool
	kind                    supply.Kind
	// formulas has the columns in which a counted row has a formula.
	formulas sheet.CountedCells
	// rowErrors has the errors that do not affect later rows.
	rowErrors []error
	// repairs is by row number. markRows has the rows that marks has taken as evidence.
	repairs                map[int][]cellRepair
	rejectedRows, markRows []RejectedRow
	// submissions is set for a KoboToolbox repeat group.
	submissions *submissionIndex

	sums       *accumulator
	marks      markDetector
	mark       decimalMark
	shape      shapeChecker
	outline    outline
	dates      dateChecker
	repeats    repeatChecker
	areas      map[string][]areaReference // by the column's keyPart and the site's index
	references referenceSet
	log        logDigests
	gaps       rowGaps
	omissions  omissionList
}

func newTable(options supply.Options) (*table, error) {
	t := &table{sums: newAccumulator(), areas: map[string][]areaReference{}, repairs: parseRepairs(options.Answers)}
	t.references.seenTexts = newHashIndex()
	t.asker = asker{options: options, usedOptions: supply.Options{Answers: map[string]string{}}, askedKeys: map[string]bool{}}
	if options.Day != "" {
		date, form := parseDate(options.Day, false)
		if t.dates.day = date[dayFirst]; form != fullDate || formatDate(t.dates.day) != options.Day {
			return nil, fmt.Errorf("the argument --for-day is %.40q; expected YYYY-MM-DD", options.Day)
		}
	}
	return t, nil
}

// countRows reads the sheet from its first row. t.header is the result of findHeader.
func (t *table) countRows(rows sheet.Reader) (err error) {
	for err == nil && len(t.rowErrors) < maxRowErrorCount && t.openCount < maxQuestionCount {
		var row *sheet.Row
		if row, err = rows.ReadRow(); err == nil && t.repairs != nil && row.Number > t.header.rowNumber {
			row = t.repairRow(row)
		}
		if err == nil && row != nil {
			if err = t.addRow(row); err != nil && len(t.rowErrors) == 0 && !errors.Is(err, errSplitFile) {
				err = t.rejectRow(row, err)
			} else if err != nil {
				err = fmt.Errorf("row %d: %w", row.Number, err)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
		if !t.isInSection {
			err = t.startSection()
		}
	}
	if sectionErr := t.endSection(); len(t.rowErrors) > 0 { // err may only follow from them
		return errors.Join(t.rowErrors...)
	} else if err != nil || sectionErr != nil {
		return cmp.Or(err, sectionErr)
	}
	return t.checkSheet()
}

// checkSheet raises the errors and questions that only the whole sheet shows.
func (t *table) checkSheet() (err error) {
	if t.mark, err = t.marks.getDecimalMark(); err != nil {
		t.rejectMarkRows(err)
		return err
	}
	if t.log.rowCount > 1 && t.header.getKind() == plainKind {
		t.usedOptions.IsDelivery = true
	}
	if err := cmp.Or(t.checkTitles(), t.checkDates(), t.checkSheetDate()); err != nil {
		return err
	}
	if len(t.sums.groups) == 0 && t.omissions.rowCounts[totalReason] > 0 {
		return errors.New("every row is marked as a total of other rows; write each row's site and item without such a word")
	}
	if len(t.sums.groups) == 0 && t.omissions.rowCounts[otherDayReason] > 0 {
		return fmt.Errorf("no row is dated %s, and only the rows of the sheet's day count in a running log; send it for the day of its rows",
			t.options.Day)
	}
	t.repeats.rows, t.areas, t.submissions, t.sums.groupsByTerms = rowSet{}, nil, nil, hashIndex{}
	if len(t.sums.groups) > maxGroupCount/4 {
		sheet.CollectGarbage() // nothing below yields to the collector
	}
	// An answer can change which rows count, so these questions come last.
	if t.openCount == 0 {
		t.askAboutUnlabelledTotals()
		t.askAboutQualifiedItems()
	}
	if t.openCount > 0 {
		return nil
	}
	t.sums.sortGroups()
	return cmp.Or(t.checkRepeats(), t.checkNegativeTotals())
}

func (t *table) addRow(row *sheet.Row) error {
	h := t.header
	switch {
	case row.Number < h.rowNumber:
		return t.addTitleRow(row)
	case row.Number == h.rowNumber:
		h.resolveRoles(&t.asker, t.outline.site != "")
		return cmp.Or(checkQuotes(h, row), checkDisplay(row))
	}
	if err := checkQuotes(h, row); err != nil {
		return err
	}
	var r record
	r.readCells(h, row)
	if !r.quantity.isNumber() {
		if isHeader, err := t.replaceHeader(row); isHeader {
			return cmp.Or(err, checkDisplay(row))
		}
	}
	if !t.isInSection {
		if err := t.startSection(); err != nil {
			return err
		}
	}
	if t.missingRole != unknownRole {
		return t.addSamples(h, row)
	}
	return t.addRecord(row, &r)
}

// startSection checks the header, once the row below it shows that it is whole.
func (t *table) startSection() error {
	h := t.header
	t.sectionCount, t.isInSection, t.shape = t.sectionCount+1, true, shapeChecker{}
	t.missingRole = h.findMissingRole(t.outline.site != "" || t.submissions != nil && t.submissions.hasSites)
	t.formulas.Titles = nil
	for _, c := range h.columns {
		t.formulas.Titles = append(t.formulas.Titles, c.title)
	}
	switch kind := h.getKind(); {
	case t.missingRole != unknownRole:
		return nil
	case kind == receivedKind:
		t.hasDeliveries, t.kind = true, supply.KindReceived
	case kind.isStock():
		t.hasStock, t.kind = true, supply.KindStock
	default:
		t.hasStock = true
	}
	if t.hasDeliveries && t.hasStock {
		return errors.New("one table has deliveries and another stock, which may include them; send each as its own file")
	}
	return nil
}

// endSection asks about the columns of the current header, whose samples are now known.
func (t *table) endSection() error {
	h := t.header
	if t.missingRole != unknownRole {
		// No answer can supply more roles than there are columns to ask about.
		spareCount := 0
		for target := siteRole; target <= quantityRole; target++ {
			if h.indexes[target] < 0 && (target != siteRole || t.missingRole == siteRole) {
				spareCount--
			}
		}
		for _, c := range h.columns {
			if c.isAnswered || c.role == unknownRole {
				spareCount++
			}
		}
		if spareCount >= 0 || t.submissions != nil {
			t.askAboutColumns(h, "")
		}
		return h.makeMissingColumnError(t.missingRole)
	}
	t.askAboutColumns(h, "")
	return nil
}

// replaceHeader reports whether row is a header. Joined files repeat theirs, not always with the same columns.
func (t *table) replaceHeader(row *sheet.Row) (isHeader bool, err error) {
	h := t.header
	var next *header
	switch {
	case !isHashtagRow(row):
		if t.missingRole != unknownRole || !mayBeHeader(row) {
			return false, nil
		}
		next = parseHeader(row)
	case t.isInSection:
		next = (*header)(nil).addHashtags(row)
	case h.hasHashtags:
		return true, nil // findHeader has read them
	default:
		next = h.addHashtags(row)
	}
	hasSite := t.outline.site != "" || t.submissions != nil
	isComplete := next.countListedRoles() == requiredRoleCount ||
		hasSite && next.hasListedRole(itemRole) && next.hasListedRole(quantityRole)
	if !isComplete && !next.hasHashtags && next.computeTemplate() != h.computeTemplate() {
		return false, nil
	}
	if t.isInSection {
		err = t.endSection()
		t.omissions.addRow(headerReason, row)
	} else if !next.hasHashtags {
		t.addUpperHeader(h, next)
	}
	next.resolveRoles(&t.asker, t.outline.site != "")
	t.header, t.isInSection = next, false
	return true, err
}

// mayBeHeader spares most rows without a quantity the lookup of their cells.
func mayBeHeader(row *sheet.Row) bool {
	textCount := 0
	for _, cell := range row.Cells {
		if cell != "" && !startsWithNumber(cell) {
			textCount++
		}
	}
	return textCount > 1
}

// addUpperHeader treats the upper row of a header as titles, because "Needed" can span "Quantity" and "Unit".
func (t *table) addUpperHeader(upper, lower *header) {
	var kind quantityKind
	for index := range lower.columns {
		c := &lower.columns[index]
		if index < len(upper.columns) && upper.columns[index].title != "" {
			above := &upper.columns[index]
			if kind = above.listed.kind; above.title != c.title &&
				(above.listed.role == unknownRole || above.unit != "" || kind > receivedKind) {
				t.outline.addTitle(fmt.Sprintf("Row %d", upper.rowNumber), above.title)
			}
		}
		if c.listed.role == quantityRole && c.listed.kind == plainKind && kind <= receivedKind {
			c.listed.kind = kind
		}
	}
}

// addRecord returns only the errors that make later rows unreadable.
func (t *table) addRecord(row *sheet.Row, r *record) error {
	if t.submissions != nil {
		if err := t.submissions.applySubmission(row, r); err != nil {
			return err
		}
	}
	if !t.header.hasOnlyListedNames {
		r.applyOtherChoices(t.header, row)
	}
	reason, err := t.classifyRow(row, r)
	if err == nil && reason == noReason {
		reason, err = t.checkRecord(row, r)
		if err == nil && reason == noReason {
			return t.countRecord(row, r)
		} else if err != nil {
			t.rowErrors = append(t.rowErrors, t.rejectRow(row, err))
			return t.sums.checkLimits()
		}
	}
	if err == nil {
		t.omissions.addRow(reason, row)
	}
	return cmp.Or(err, t.sums.checkLimits())
}

// checkRecord completes r, and returns the reason why an answer leaves it out, or noReason.
func (t *table) checkRecord(row *sheet.Row, r *record) (skipReason, error) {
	h := t.header
	err := t.outline.fillSite(r)
	if err == nil {
		err = t.shape.checkWidth(h, row)
	}
	if err == nil && row.IsHidden {
		err = errHiddenRow
	}
	if err == nil && (!h.hasOnlyListedNames || len(row.Cells) > len(h.columns)) {
		err = t.readOtherCells(h, row, r)
	}
	if err != nil {
		return noReason, err
	}
	if row.Delimiter == "" {
		t.addFormulas(row)
	}
	switch {
	case t.isBelowExcludedHeading(r) || r.isExcluded:
		return answerReason, nil
	case r.quantityText == "" && r.name.Item != "":
		return blankReason, t.askAboutBlankQuantity(r)
	}
	r.key.site, r.key.item = t.sums.internTerm(&t.sums.sites, r.name.Site), t.sums.internTerm(&t.sums.items, r.name.Item)
	if r.key.site.class != plainName && t.isNameExcluded(r.key.site, siteRole, row.Number) ||
		r.key.item.class != plainName && t.isNameExcluded(r.key.item, itemRole, row.Number) {
		return answerReason, nil
	}
	if err := r.checkNames(h, row); err != nil {
		return noReason, err
	}
	if err := r.checkQuantity(h, row); err != nil {
		return noReason, err
	}
	if r.key.unit, err = t.resolveUnit(r); err != nil {
		return noReason, err
	}
	if h.isStockCard {
		if err := t.checkBalance(row, r); err != nil {
			return noReason, err
		}
	}
	if r.date[dayFirst]|r.expiry[dayFirst] == 0 && h.indexes[dateRole] < 0 {
		return noReason, nil
	}
	return t.checkRowDates(r)
}

func (t *table) countRecord(row *sheet.Row, r *record) error {
	target := t.sums.getGroup(r.key)
	isRepeat, err := t.checkRepeat(r, target)
	if isRepeat {
		t.omissions.addRow(repeatReason, row)
	} else if err == nil {
		t.gaps.addRow(int32(row.Number), r.key.site)
		if t.marks.addEvidence(&r.quantity, r.quantityText, row.Number) {
			t.markRows = append(t.markRows, t.describeRow(row, nil))
		}
		if r.date[dayFirst]|r.expiry[dayFirst] != 0 {
			t.dates.addCountedRow(r)
		}
		t.references.addReference(r.reference, r.isReceipt)
		if r.date[dayFirst] == 0 && t.hasDeliveryRows() {
			t.log.addUndatedRow(r)
		}
		err = t.sums.addQuantity(target, &r.quantity)
	}
	if err != nil {
		return err
	}
	return t.sums.checkLimits()
}

func (t *table) askAboutBlankQuantity(r *record) error {
	_, err := t.askOrRefuse(fmt.Sprintf("In row %d, the quantity is empty for %.40q. What does an empty quantity mean?",
		r.rowNumber, r.name.Item),
		"It was forgotten", makeChoices("blank", skipValue, "There is nothing to count: leave out such rows")...)
	return err
}

// addFormulas records the formulas that give a row its quantity, or any other cell that is used.
func (t *table) addFormulas(row *sheet.Row) {
	for index := range min(len(row.Cells), len(t.header.columns)) {
		c, indexes := &t.header.columns[index], &t.formulas.NameIndexes
		if !row.GetProperties(index).HasFormula || c.role == ignoredRole || c.role == movementRole {
			continue
		}
		if c.role == quantityRole {
			indexes = &t.formulas.Indexes
		}
		if !slices.Contains(*indexes, index) {
			*indexes = append(*indexes, index)
		}
	}
}

// hasDeliveryRows reports whether the title of the quantities, or else the sender, says that they are deliveries.
func (t *table) hasDeliveryRows() bool {
	kind := t.header.getKind()
	return kind == receivedKind || kind == plainKind && t.options.IsDelivery
}

func (t *table) makeReport() supply.Report {
	report := supply.Report{Kind: t.kind, Day: t.usedOptions.Day, References: t.references.listReferences(),
		Omissions: t.omissions.listOmissions()}
	report.EarlierDigest = t.log.earlier[t.mark]
	if report.References == nil {
		report.PartialDigests, report.RowDigests = t.log.listPartialDigests(t.mark), t.log.rows[t.mark]
	}
	report.FirstDate, report.LastDate, report.EarliestExpiry = t.dates.formatRange()
	if arguments := (supply.Options{Answers: t.usedOptions.Answers}).FormatArguments(); len(arguments) > 0 {
		_, answers, _ := strings.Cut(arguments[0], "=")
		report.Omissions = append(report.Omissions, supply.Omission("used the answers "+strings.ReplaceAll(answers, ",", ", ")))
	}
	return report
}
