package count

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// worksheet is a worksheet that has rows, with the row that is nearest to a header.
type worksheet struct {
	*sheet.Worksheet
	header *header
}

// hasQuantities reports whether the worksheet has listed titles for a quantity and for a site or an item.
func (w worksheet) hasQuantities() bool {
	return w.header.hasRows && w.header.countListedRoles() > 1 && w.header.hasListedRole(quantityRole)
}

//go:noinline
func (w worksheet) wrapError(err error) error { return fmt.Errorf("worksheet %.40q: %w", w.Name, err) }

// countWorkbook counts one worksheet, because a second one may be more rows, a copy or a summary.
func (t *table) countWorkbook(input io.Reader) error {
	workbook, err := sheet.OpenWorkbook(input)
	if err != nil {
		return err
	}
	worksheets, err := listWorksheets(workbook)
	if err != nil {
		return err
	}
	candidates := listCandidates(worksheets)
	t.template = candidates[0].header.computeTemplate()
	counted, isChosen, err := t.chooseWorksheet(candidates)
	if !isChosen {
		return err
	}
	others := slices.DeleteFunc(worksheets, func(w worksheet) bool { return w == counted })
	if others, err = t.joinSubmissions(counted, others); err != nil {
		return err
	}
	if err := t.countWorksheet(counted); err != nil {
		return counted.wrapError(err)
	}
	for _, other := range others {
		if !slices.Contains(candidates, other) {
			if err := t.checkSkippedWorksheet(other); err != nil {
				return other.wrapError(err)
			}
		}
		t.omissions.addLine("skipped the worksheet %.40q", other.Name)
	}
	for _, name := range workbook.OtherSheetNames {
		t.omissions.addLine("skipped the tab %.40q, which is not a worksheet", name)
	}
	if counted.HasDrawings {
		t.omissions.addLine("did not use the shapes or pictures of the worksheet %.40q", counted.Name)
	}
	return nil
}

func listWorksheets(workbook *sheet.Workbook) (worksheets []worksheet, err error) {
	for _, source := range workbook.Worksheets {
		w := worksheet{Worksheet: source}
		rows, err := source.OpenRows()
		if err == nil {
			w.header, err = findHeader(rows)
		}
		if err != nil {
			return nil, w.wrapError(err)
		}
		if w.header != nil {
			worksheets = append(worksheets, w)
		}
	}
	if len(worksheets) == 0 {
		return nil, errors.New("the workbook is empty: no header row names the columns site, item and quantity")
	}
	return worksheets, nil
}

// listCandidates returns at least one worksheet that may be the one to count.
func listCandidates(worksheets []worksheet) []worksheet {
	for _, isCandidate := range [...]func(worksheet) bool{
		worksheet.hasQuantities,
		func(w worksheet) bool { return w.header.findColumn("_parent_index") >= 0 },
		func(w worksheet) bool { return w.header.hasRows && w.header.textCount > 1 && !w.IsHidden },
	} {
		if candidates := slices.DeleteFunc(slices.Clone(worksheets),
			func(w worksheet) bool { return !isCandidate(w) }); len(candidates) > 0 {
			return candidates
		}
	}
	return slices.Clone(worksheets[:1])
}

// chooseWorksheet keys its question by the names of all candidates, so that a new worksheet raises it again.
func (t *table) chooseWorksheet(candidates []worksheet) (counted worksheet, isChosen bool, err error) {
	if len(candidates) == 1 {
		return candidates[0], true, nil
	}
	var names []string
	for _, w := range candidates {
		names = append(names, fmt.Sprintf("%.40q", w.Name))
	}
	allNames := strings.Join(names, ", ")
	var choices []supply.Choice
	for index, name := range names {
		key := fmt.Sprintf("worksheets:%08x", uint32(extendHash(0, allNames)))
		choices = append(choices, makeChoices(key, strconv.Itoa(index+1), "Only "+name)...)
	}
	value, err := t.askOrRefuse(fmt.Sprintf("The worksheets %.600s may have quantities, and one may repeat another. Which one counts?",
		allNames),
		"Several count, and each needs its own file", choices...)
	number, _ := strconv.Atoi(value)
	if number == 0 {
		return worksheet{}, false, err
	}
	return candidates[number-1], true, nil
}

func (t *table) countWorksheet(w worksheet) error {
	if w.IsHidden {
		return errors.New("it is hidden; show it to count it")
	}
	t.header, t.formulas.SkippedRowNumbers = w.header, &t.omissions.worksheetRowNumbers
	w.WatchFormulas(&t.formulas)
	rows, err := t.openDisplayedRows(w)
	if err != nil {
		return err
	}
	// KoboToolbox names a worksheet after its form or group.
	if w.header.findColumn("_uuid") < 0 && t.submissions == nil || warningWords.hasWordOf(w.Name) {
		t.outline.addTitle("The name of the worksheet", w.Name)
	}
	if err = t.countRows(rows); err != nil {
		return err
	}
	unverified, err := w.CheckFormulas()
	if err == nil && unverified != "" {
		_, err = t.askOrRefuse("Ceres cannot recalculate "+unverified+". Does the file show the right values when it is opened and recalculated?",
			"No, or I have not looked: paste the results as values",
			makeChoices(supply.FileKeyPrefix+"formulas", countValue, "Yes, count the values that it was saved with")...)
	}
	return err
}

func (t *table) openDisplayedRows(w worksheet) (sheet.Reader, error) {
	return w.OpenDisplayedRows(func(location, text string) (err error) {
		if text = sheet.CleanText(text); text != "" {
			_, err = t.askAboutNote(location, "comment:", text, false)
		}
		return err
	})
}

// checkSkippedWorksheet asks about a visible worksheet that has a number beside text.
func (t *table) checkSkippedWorksheet(w worksheet) error {
	if w.IsHidden {
		return nil
	}
	rows, err := w.OpenRows()
	for err == nil {
		var row *sheet.Row
		if row, err = rows.ReadRow(); err == nil && hasNumberBesideText(row) {
			// Any workbook can have a "Sheet2", so the key also covers its titles.
			key := "worksheet:" + makeKeyPart(w.Name) + ":" + w.header.computeTemplate()[:8]
			_, err = t.askOrRefuse(fmt.Sprintf("The worksheet %.40q has numbers, as in row %d. Are they goods to count?",
				w.Name, row.Number),
				"Yes, they belong below the other rows or in their own file",
				makeChoices(key, skipValue, "No, leave out that worksheet")...)
			return err
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func hasNumberBesideText(row *sheet.Row) bool {
	hasNumber, hasText := false, false
	for index := range row.Cells {
		text := row.GetText(index)
		if isNumber := startsWithNumber(text) && new(readQuantity(row, index, text)).isNumber(); isNumber {
			hasNumber = hasNumber || !row.GetProperties(index).Format.IsDate()
		} else {
			hasText = hasText || text != ""
		}
	}
	return hasNumber && hasText
}
