package sheet

import (
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
)

const (
	maxWorksheetCount = 100
	// maxSharedStringsSize keeps the strings, the file and the caller's totals within a job's memory.
	maxSharedStringsSize = 2 << 20
)

var errManyWorksheets = errors.New("the workbook has more than " + strconv.Itoa(maxWorksheetCount) + " worksheets")

// Workbook is an xlsx file (ECMA-376).
type Workbook struct {
	Worksheets []*Worksheet
	// OtherSheetNames lists the tabs that have no cells, such as charts.
	OtherSheetNames []string

	archive *archive
	styles  styleSheet
	// sharedText holds all shared strings; string i ends at sharedEnds[i].
	sharedText      strings.Builder
	sharedEnds      []int32
	sharedAnomalies []Anomaly
	// isCalculated means that a spreadsheet program has brought the formula results up to date.
	isCalculated bool
}

type relationship struct {
	id, kind, partName string
}

// OpenWorkbook reads an xlsx file up to its worksheets.
func OpenWorkbook(input io.Reader) (*Workbook, error) {
	archive, err := openArchive(input)
	if err != nil {
		return nil, err
	}
	roots, err := readRelationships(archive, "")
	if err != nil {
		return nil, err
	}
	for _, root := range roots {
		if root.kind == "officeDocument" && strings.HasPrefix(path.Base(root.partName), "workbook") && path.Ext(root.partName) == ".xml" {
			workbook := &Workbook{archive: archive}
			return workbook, workbook.readParts(root.partName)
		}
	}
	return nil, fmt.Errorf("the input is not an xlsx workbook; save it as xlsx or %q", "CSV UTF-8")
}

func readRelationships(archive *archive, partName string) (relationships []relationship, err error) {
	directory, fileName := path.Split(partName)
	err = archive.visitPart(directory+"_rels/"+fileName+".rels", func(_ *xmlScanner, element tag) error {
		target, isAbsolute := strings.CutPrefix(element.getAttribute("Target"), "/")
		if !isAbsolute {
			target = path.Join(directory, target)
		}
		switch kind := path.Base(element.getAttribute("Type")); kind {
		case "officeDocument", "worksheet", "sharedStrings", "styles", "comments", "drawing":
			relationships = append(relationships, relationship{strings.Clone(element.getAttribute("Id")), strings.Clone(kind), strings.Clone(target)})
		}
		if len(relationships) > maxWorksheetCount+2 {
			return errManyWorksheets
		}
		return nil
	})
	return relationships, err
}

func (w *Workbook) readParts(partName string) error {
	relationships, err := readRelationships(w.archive, partName)
	if err != nil {
		return err
	}
	worksheetParts := map[string]string{}
	for _, part := range relationships {
		switch part.kind {
		case "worksheet":
			worksheetParts[part.id] = part.partName
		case "sharedStrings":
			err = w.archive.visitPart(part.partName, w.addSharedString)
		case "styles":
			err = w.styles.readPart(w.archive, part.partName)
		}
		if err != nil {
			return err
		}
	}
	return w.archive.visitPart(partName, func(_ *xmlScanner, element tag) error {
		switch id := element.getAttribute("id"); element.name {
		case "calcPr":
			w.isCalculated = !isTrue(element.getAttribute("fullCalcOnLoad")) && !isTrue(element.getAttribute("forceFullCalc")) &&
				!isFalse(element.getAttribute("calcCompleted")) && element.getAttribute("calcMode") != "manual"
		case "sheet":
			if worksheetParts[id] != "" {
				state := element.getAttribute("state")
				w.Worksheets = append(w.Worksheets, &Worksheet{
					Name: strings.Clone(element.getAttribute("name")), IsHidden: state != "" && state != "visible", workbook: w, partName: worksheetParts[id],
				})
				delete(worksheetParts, id)
			} else if len(w.OtherSheetNames) < maxWorksheetCount {
				w.OtherSheetNames = append(w.OtherSheetNames, strings.Clone(element.getAttribute("name")))
			} else {
				return errManyWorksheets
			}
		}
		return nil
	})
}

func (w *Workbook) addSharedString(scanner *xmlScanner, element tag) error {
	if element.name != "si" {
		return nil
	}
	text, anomalies, err := readRichText(scanner, element)
	if w.sharedText.Len()+len(text)+4*len(w.sharedEnds) > maxSharedStringsSize {
		return fmt.Errorf("the workbook has more than %d MiB of distinct text; save the worksheet as \"CSV UTF-8\"", maxSharedStringsSize>>20)
	}
	w.sharedText.WriteString(text)
	w.sharedAnomalies = append(w.sharedAnomalies, anomalies)
	w.sharedEnds = append(w.sharedEnds, int32(w.sharedText.Len()))
	return err
}

func (w *Workbook) getSharedString(indexText string) (string, Anomaly, error) {
	index, err := strconv.Atoi(indexText)
	if err != nil || index < 0 || index >= len(w.sharedEnds) {
		return "", 0, fmt.Errorf("the workbook is damaged: it has no shared string %.20q", indexText)
	}
	start := int32(0)
	if index > 0 {
		start = w.sharedEnds[index-1]
	}
	return w.sharedText.String()[start:w.sharedEnds[index]], w.sharedAnomalies[index], nil
}
