package sheet

import (
	"cmp"
	"errors"
	"strconv"
)

const (
	// maxStyleCount is above Excel's own limit of 65,490, and maxFormatCount far above its 250.
	maxStyleCount  = 1 << 16
	maxFormatCount = 1 << 12
)

// Style is the part of a cell's formatting that changes its meaning.
type Style struct {
	Format    *NumberFormat
	Anomalies Anomaly
}

// color is 0 if it is unset, and otherwise an opaque ARGB value or an index of the theme or the palette.
type color uint32

const (
	black, white             color = 0xff000000, 0xffffffff
	themeColor, paletteColor color = 1 << 24, 2 << 24
	// patternColor is the background of a gradient, which equals no font's color.
	patternColor color = 3 << 24
)

func parseColor(element tag) color {
	rgb, err := strconv.ParseUint(element.getAttribute("rgb"), 16, 32)
	tint, _ := strconv.ParseFloat(cmp.Or(element.getAttribute("tint"), "0"), 64)
	switch theme, indexed := element.getAttribute("theme"), element.getAttribute("indexed"); {
	case err == nil:
		return black | color(rgb)
	case theme == "0" && tint >= 0, indexed == "1", indexed == "9", indexed == "65":
		return white
	case theme == "1" && tint <= 0, indexed == "0", indexed == "8":
		return black
	case theme != "":
		return themeColor | color(uint8(element.getIndex("theme")))<<8 | color(uint8(int(tint*100)))
	case indexed != "" && indexed != "64":
		return paletteColor | color(uint8(element.getIndex("indexed")))
	}
	return 0
}

// appearance is a font, fill, border, text run or conditional format.
type appearance struct {
	textColor, fillColor color
	anomalies            Anomaly
	isRaised, hasFormat  bool
}

// readAppearance consumes the descendants of parent.
func readAppearance(scanner *xmlScanner, parent tag) (result appearance, err error) {
	// A cell's solid fill has its color in fgColor, and that of a conditional format in bgColor.
	fillColorName := ""
	err = scanner.visitDescendants(parent, func(element tag) error {
		switch element.name {
		case "strike":
			if isTrue(cmp.Or(element.getAttribute("val"), "1")) {
				result.anomalies |= StruckOut
			}
		case "diagonal":
			if cmp.Or(element.getAttribute("style"), "none") != "none" && (isTrue(parent.getAttribute("diagonalUp")) || isTrue(parent.getAttribute("diagonalDown"))) {
				result.anomalies |= StruckOut
			}
		case "border": // inside a dxf; its colors are not the font's
			return scanner.skipElement(element)
		case "sz":
			if element.hasValueBelow("val", minVisibleHeight) {
				result.anomalies |= Invisible
			}
		case "vertAlign":
			result.isRaised = element.getAttribute("val") != "baseline"
		case "numFmt":
			result.hasFormat = parseNumberFormat(element.getAttribute("formatCode")) != nil
		case "color":
			result.textColor = parseColor(element)
		case "gradientFill":
			result.fillColor = patternColor
		case "patternFill":
			if parent.name == "dxf" {
				fillColorName = "bgColor"
			} else if element.getAttribute("patternType") == "solid" {
				fillColorName = "fgColor"
			}
		case fillColorName:
			result.fillColor = parseColor(element)
		}
		return nil
	})
	return result, err
}

func (a appearance) isInvisible() bool {
	return cmp.Or(a.textColor, black) == cmp.Or(a.fillColor, white)
}

// changesMeaning reports whether a conditional format does more than highlight.
func (a appearance) changesMeaning() bool { return a.anomalies != 0 || a.hasFormat || a.isInvisible() }

// styleSheet is the styles part of a workbook.
type styleSheet struct {
	// cellStyles is indexed by the s attribute of a cell, and conditionalFormats by the dxfId of a rule.
	cellStyles                                []Style
	fonts, fills, borders, conditionalFormats []appearance
	formats                                   map[int]*NumberFormat
}

func (s *styleSheet) readPart(archive *archive, partName string) error {
	s.formats = map[int]*NumberFormat{}
	lists := map[string]*[]appearance{"font": &s.fonts, "fill": &s.fills, "border": &s.borders, "dxf": &s.conditionalFormats}
	return archive.visitPart(partName, func(scanner *xmlScanner, parent tag) error {
		switch parent.name {
		case "numFmts", "fonts", "fills", "borders", "cellXfs", "dxfs":
		default: // other lists have children of the same names, which no cell refers to
			return nil
		}
		return scanner.visitDescendants(parent, func(element tag) (err error) {
			switch list := lists[element.name]; {
			case element.name == "Choice": // the Fallback that follows has the same entry
				err = scanner.skipElement(element)
			case element.name == "numFmt":
				s.formats[element.getIndex("numFmtId")] = parseNumberFormat(element.getAttribute("formatCode"))
			case element.name == "xf":
				s.addCellStyle(element)
			case list != nil:
				var entry appearance
				entry, err = readAppearance(scanner, element)
				*list = append(*list, entry)
			}
			if len(s.formats) > maxFormatCount || max(len(s.cellStyles), len(s.fonts)+len(s.fills)+len(s.borders)+len(s.conditionalFormats)) > maxStyleCount {
				return errors.New("the workbook has too many cell styles; save the worksheet as \"CSV UTF-8\"")
			}
			return err
		})
	})
}

func (s *styleSheet) addCellStyle(element tag) {
	formatID := element.getIndex("numFmtId")
	format, isParsed := s.formats[formatID]
	if !isParsed {
		format = parseNumberFormat(getBuiltinCode(formatID))
		s.formats[formatID] = format
	}
	cell := getEntry(s.fonts, element.getIndex("fontId"))
	cell.fillColor = getEntry(s.fills, element.getIndex("fillId")).fillColor
	cell.anomalies |= getEntry(s.borders, element.getIndex("borderId")).anomalies
	if cell.isInvisible() {
		cell.anomalies |= Invisible
	}
	s.cellStyles = append(s.cellStyles, Style{format, cell.anomalies})
}

// getEntry returns the zero value for an index that is out of range.
func getEntry[T any](entries []T, index int) (entry T) {
	if index >= 0 && index < len(entries) {
		entry = entries[index]
	}
	return entry
}
