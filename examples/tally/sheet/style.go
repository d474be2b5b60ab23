package sheet

import (
	"errors"
	"strconv"
	"strings"
	"unicode"
)

// maxStyleCount is above Excel's own limit of 65,490.
const maxStyleCount = 1 << 16

// Style is the part of a cell's formatting that changes its meaning.
type Style struct {
	// Format is nil if the cell shows a number as a plain number.
	Format      *NumberFormat
	IsStruckOut bool
}

// NumberFormat describes what a cell shows in place of a plain number.
type NumberFormat struct {
	// Kind is a description such as "a percentage", or empty for a number with Label.
	Kind string
	// Label is the text shown with the number, such as the kg of `0.0 "kg"`.
	Label string
}

var (
	dateFormat       = &NumberFormat{Kind: "a date or time"}
	percentageFormat = &NumberFormat{Kind: "a percentage"}
	moneyFormat      = &NumberFormat{Kind: "money"}
)

// readStyles returns the styles by the index that a cell's s attribute gives.
func readStyles(archive *archive, partName string) (styles []Style, err error) {
	formats := map[int]*NumberFormat{}
	var isFontStruckOut []bool
	visitChild := func(element tag) error {
		formatID, _ := strconv.Atoi(element.getAttribute("numFmtId"))
		switch element.name {
		case "numFmt":
			formats[formatID] = parseNumberFormat(element.getAttribute("formatCode"))
		case "font":
			isFontStruckOut = append(isFontStruckOut, false)
		case "strike":
			if value := element.getAttribute("val"); len(isFontStruckOut) > 0 {
				isFontStruckOut[len(isFontStruckOut)-1] = value == "" || isTrue(value)
			}
		case "xf":
			format, isCustom := formats[formatID]
			if !isCustom {
				format = getBuiltinFormat(formatID)
			}
			fontIndex, _ := strconv.Atoi(element.getAttribute("fontId"))
			styles = append(styles, Style{format, fontIndex >= 0 && fontIndex < len(isFontStruckOut) && isFontStruckOut[fontIndex]})
		}
		if len(styles)+len(formats) > maxStyleCount {
			return errors.New("the workbook has too many cell styles; save the worksheet as \"CSV UTF-8\"")
		}
		return nil
	}
	err = archive.visitPart(partName, func(scanner *xmlScanner, element tag) error {
		// Other lists have children of the same names, which no cell refers to.
		if name := element.name; name == "numFmts" || name == "fonts" || name == "cellXfs" {
			return scanner.visitDescendants(element, visitChild)
		}
		return nil
	})
	return styles, err
}

// getBuiltinFormat follows ECMA-376 part 1, 18.8.30.
func getBuiltinFormat(id int) *NumberFormat {
	switch {
	case id >= 5 && id <= 8, id == 42, id == 44:
		return moneyFormat
	case id == 9, id == 10, id == 67, id == 68:
		return percentageFormat
	case id >= 14 && id <= 22, id >= 27 && id <= 36, id >= 45 && id <= 47, id >= 50 && id <= 58, id >= 71 && id <= 81:
		return dateFormat
	}
	return nil
}

// parseNumberFormat reads the section of a format code for positive numbers.
func parseNumberFormat(code string) *NumberFormat {
	var label, symbols []rune
	characters := []rune(strings.NewReplacer("General", "0", "GENERAL", "0").Replace(code))
	for index := 0; index < len(characters) && characters[index] != ';'; index++ {
		switch character := characters[index]; character {
		case '"':
			for index++; index < len(characters) && characters[index] != '"'; index++ {
				label = append(label, characters[index])
			}
		case '\\':
			index++
			label = append(label, characters[index:min(index+1, len(characters))]...)
		case '_', '*': // the next character is padding
			index++
		case '[': // a colour, a condition, a locale as in [$-409], or a currency as in [$USD-409]
			if index+2 < len(characters) && characters[index+1] == '$' && characters[index+2] != '-' {
				return moneyFormat
			}
			for index < len(characters) && characters[index] != ']' {
				index++
			}
		default:
			symbols = append(symbols, unicode.ToLower(character))
			if unicode.IsLetter(character) && character != 'E' && character != 'e' {
				label = append(label, character)
			}
		}
	}
	allText, labelText := string(symbols)+string(label), strings.Trim(CleanText(string(label)), " ()+-")
	switch {
	case strings.ContainsAny(string(symbols), "ymdhs"):
		return dateFormat
	case strings.Contains(allText, "%"):
		return percentageFormat
	case strings.ContainsFunc(allText, func(r rune) bool { return unicode.Is(unicode.Sc, r) }):
		return moneyFormat
	case !strings.ContainsFunc(labelText, unicode.IsLetter):
		return nil
	case strings.HasSuffix(strings.TrimSpace(string(symbols)), ","):
		// `0.0, "t"` shows 1500 as 1.5 t, so the label is not the unit of the value.
		return &NumberFormat{Kind: "thousands"}
	}
	return &NumberFormat{Label: labelText}
}
