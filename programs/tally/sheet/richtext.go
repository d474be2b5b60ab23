package sheet

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// readRichText joins the runs of a string, without their phonetic readings.
func readRichText(scanner *xmlScanner, parent tag) (text string, anomalies Anomaly, err error) {
	var joined strings.Builder
	var font, previousFont appearance
	err = scanner.visitDescendants(parent, func(element tag) (err error) {
		switch element.name {
		case "rPh":
			return scanner.skipElement(element)
		case "p": // a paragraph of a text box
			joined.WriteByte('\n')
		case "r":
			previousFont, font = font, appearance{}
		case "rPr":
			font, err = readAppearance(scanner, element)
		case "t":
			var run string
			run, err = scanner.readText(element)
			if (joined.Len() > 0 || font != appearance{}) && strings.TrimSpace(run) != "" {
				anomalies |= findRunAnomalies(joined.String(), run, previousFont, font)
			}
			joined.WriteString(run)
		}
		if joined.Len() > maxRecordSize {
			return errLongToken
		}
		return err
	})
	return decodeEscapes(joined.String()), anomalies, err
}

func findRunAnomalies(precedingText, run string, previousFont, font appearance) Anomaly {
	anomalies := font.anomalies
	if font.textColor == white {
		anomalies |= Invisible
	}
	const numberPunctuation = " .,'\u00a0"
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRight(precedingText[max(0, len(precedingText)-16):], numberPunctuation))
	first, _ := cutRune(strings.TrimLeft(run, numberPunctuation))
	if unicode.IsDigit(last) && unicode.IsDigit(first) {
		anomalies |= MixedDigits
		if font.isRaised != previousFont.isRaised {
			anomalies |= RaisedDigit
		}
	}
	return anomalies
}
