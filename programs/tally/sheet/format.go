package sheet

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/internal/crew/supply"
)

const (
	dateKind       = "a date or time"
	percentageKind = "a percentage"
	moneyKind      = "money"
	unknownKind    = "something other than a plain number"
	// generalDecimalCount stands for the format General, which shows all decimals that matter.
	generalDecimalCount = -1
)

// NumberFormat is a parsed format code (ECMA-376 part 1, 18.8.31). Nil is General.
type NumberFormat struct {
	positive, negative, zero formatSection
	// changesText means that a text cell is hidden, replaced or extended.
	changesText bool
}

// formatSection is the part of a format code for numbers of one sign.
type formatSection struct {
	// kind is a description such as "a percentage", or empty for a plain number.
	kind string
	// label is the text shown with the number, such as the kg of `0.0 "kg"`.
	label                                          string
	decimalCount, minDigitCount                    int16
	hasDigits, hasMinus, hasCondition, hasTextCode bool
}

// Display is how a cell shows its stored number.
type Display struct {
	// Problem says how the displayed number differs from the stored one, and is empty if it does not.
	Problem string
	// Label is the text shown with the number.
	Label string
	// IsPadded means that the format can add zeros, as in 007 or 1.10.
	IsPadded bool
}

// IsDate reports whether the format shows numbers as dates or times.
func (f *NumberFormat) IsDate() bool { return f != nil && f.positive.kind == dateKind }

// GetDisplay describes how the format shows storedNumber, which has the syntax of strconv.ParseFloat.
func (f *NumberFormat) GetDisplay(storedNumber string) Display {
	if f == nil {
		return Display{}
	}
	number := 1.0 // stands for any positive integer, which saves parsing it
	if storedNumber == "" || storedNumber[0] == '0' || !supply.AreDigits(storedNumber) {
		number, _ = strconv.ParseFloat(storedNumber, 64)
	}
	section := &f.zero
	if number > 0 {
		section = &f.positive
	} else if number < 0 {
		section = &f.negative
	}
	display := Display{Label: section.label, IsPadded: section.minDigitCount > 1}
	scale := math.Pow10(int(section.decimalCount))
	switch rounded := math.Round(number*scale) / scale; {
	case section.kind != "":
		display.Problem = "is formatted as " + section.kind
	case !section.hasDigits && number == 0: // a dash, or a word such as "none"
		display.Label = f.positive.label
	case !section.hasDigits:
		display.Problem = "is hidden by its number format"
	case number != 0 && section.hasMinus != (number < 0):
		display.Problem = "is displayed with the other sign"
	case section.decimalCount != generalDecimalCount && math.Abs(rounded-number) > max(5e-7, math.Abs(number)*1e-15):
		display.Problem = "is displayed as " + strconv.FormatFloat(rounded, 'f', int(section.decimalCount), 64)
	}
	return display
}

// getBuiltinCode returns a code that is equivalent to a format of ECMA-376 part 1, 18.8.30.
func getBuiltinCode(id int) string {
	switch {
	case id == 0, id == 49:
		return "General"
	case id == 1, id == 3, id == 37, id == 38, id == 41:
		return "0"
	case id == 2, id == 4, id == 39, id == 40, id == 43:
		return "0.00"
	case id >= 5 && id <= 8, id == 42, id == 44:
		return "$0"
	case id == 9, id == 10, id == 67, id == 68:
		return "0%"
	case id >= 14 && id <= 22, id >= 27 && id <= 36, id >= 45 && id <= 47, id >= 50 && id <= 58, id >= 71 && id <= 81:
		return "d"
	}
	return "?/?" // a fraction, an exponent or an unknown format
}

func parseNumberFormat(code string) *NumberFormat {
	if code == "" || code == "@" || strings.EqualFold(code, "General") {
		return nil
	}
	format := &NumberFormat{}
	var sections []formatSection
	for index, hasNext := 0, true; hasNext && index < 4; index++ {
		var parser sectionParser
		code, hasNext = parser.parseCode(code)
		section := parser.getSection()
		if index == 3 || section.hasTextCode {
			format.changesText = section != formatSection{hasTextCode: true}
		} else {
			sections = append(sections, section)
		}
	}
	if len(sections) == 0 {
		sections = []formatSection{{hasDigits: true, decimalCount: generalDecimalCount}}
	}
	format.positive, format.negative, format.zero = sections[0], sections[0], sections[0]
	format.negative.hasMinus = true
	for index, section := range sections[1:] {
		if sections[0].hasCondition || sections[1].hasCondition {
			// Conditions are not evaluated, so the sections must agree, as those of Indian digit grouping do.
			section.hasCondition = sections[0].hasCondition
			if section != sections[0] {
				format.positive.kind, format.zero.kind = unknownKind, unknownKind
			}
			format.negative.kind = unknownKind
		} else if index == 0 {
			format.negative = section
		} else {
			format.zero = section
		}
	}
	return format
}

// sectionParser accepts one run of digit placeholders with literal text around it. All else sets kind.
type sectionParser struct {
	formatSection
	literals []rune
	// isScaled means that a comma follows the last placeholder, which divides by 1,000.
	isScaled, isInFraction, isAfterNumber bool
}

// parseCode consumes the first section of code.
func (p *sectionParser) parseCode(code string) (remainingCode string, hasNext bool) {
	for code != "" {
		if size := len("General"); len(code) >= size && strings.EqualFold(code[:size], "General") {
			p.addPlaceholder('#')
			p.decimalCount, p.isAfterNumber, code = generalDecimalCount, true, code[size:]
			continue
		}
		var character rune
		var text string
		character, code = cutRune(code)
		switch character {
		case ';':
			return code, true
		case '"':
			text, code, _ = strings.Cut(code, `"`)
			for _, literal := range text {
				p.addLiteral(literal)
			}
		case '\\', ' ':
			if character == '\\' {
				character, code = cutRune(code)
			}
			if !p.isGroupSeparator(character, code) {
				p.addLiteral(character)
			}
		case '_': // a space with the width of the next character
			_, code = cutRune(code)
		case '*': // the next character fills the cell
			character, code = cutRune(code)
			p.addLiteral(character)
		case '[':
			text, code, _ = strings.Cut(code, "]")
			p.addBracketedCode(strings.ToLower(text))
		default:
			p.addSymbol(character)
		}
	}
	return "", false
}

// isGroupSeparator matches the literal space of `# ##0` and the literal commas of `##\,##\,##0`.
func (p *sectionParser) isGroupSeparator(literal rune, remainingCode string) bool {
	afterGroup := strings.TrimLeft(remainingCode, "0#")
	groupSize := len(remainingCode) - len(afterGroup)
	return (literal == ',' || unicode.IsSpace(literal)) && !p.isInFraction && (groupSize == 3 || groupSize == 2 && strings.HasPrefix(afterGroup, `\,`))
}

func (p *sectionParser) addSymbol(symbol rune) {
	switch unicode.ToLower(symbol) {
	case '0', '#', '?':
		p.addPlaceholder(symbol)
	case '.':
		if p.isScaled || p.isInFraction {
			p.setKind(unknownKind)
		}
		p.isInFraction = true
	case ',':
		p.isScaled = true
	case '@':
		p.hasTextCode = true
	case 'y', 'm', 'd', 'h', 's':
		p.kind = dateKind
	case 'e', 'b', '/':
		p.setKind(unknownKind)
	default:
		p.addLiteral(symbol)
	}
}

func (p *sectionParser) addPlaceholder(placeholder rune) {
	if p.isAfterNumber {
		p.setKind(unknownKind)
	}
	if p.isInFraction {
		p.decimalCount++
	}
	if placeholder == '0' {
		p.minDigitCount++
	}
	p.hasDigits, p.isScaled = true, false
}

func (p *sectionParser) addLiteral(literal rune) {
	switch {
	case literal == '%':
		p.setKind(percentageKind)
	case unicode.Is(unicode.Sc, literal):
		p.setKind(moneyKind)
	case unicode.IsDigit(literal) && (len(p.literals) == 0 || p.literals[len(p.literals)-1] != 'm'), // not the 3 of m3
		(literal == '.' || literal == ',') && !p.hasDigits:
		p.setKind(unknownKind)
	case literal == '-' || literal == '\u2212' || literal == '(' && !p.hasDigits:
		p.hasMinus = true
	}
	p.literals, p.isAfterNumber = append(p.literals, literal), p.hasDigits
}

// addBracketedCode ignores colours, digit scripts and locales such as [$-409].
func (p *sectionParser) addBracketedCode(code string) {
	switch {
	case strings.HasPrefix(code, "$") && !strings.HasPrefix(code, "$-"):
		p.setKind(moneyKind)
	case strings.Trim(code, "hms") == "":
		p.kind = dateKind
	case strings.ContainsAny(code, "<=>"):
		p.hasCondition = true
	}
}

//go:noinline
func (p *sectionParser) setKind(kind string) { p.kind = cmp.Or(p.kind, kind) }

func (p *sectionParser) getSection() formatSection {
	if p.isScaled {
		p.setKind("thousands")
	}
	p.label = strings.Trim(CleanText(string(p.literals)), " ()+-\u2212")
	if p.hasDigits && p.label != "" && !strings.ContainsFunc(p.label, unicode.IsLetter) {
		p.setKind(unknownKind)
	}
	return p.formatSection
}

func cutRune(text string) (first rune, remainingText string) {
	first, size := utf8.DecodeRuneInString(text)
	return first, text[size:]
}
