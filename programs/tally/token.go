package main

import "strings"

// cutToken is cutWord that also separates digits from letters, as in "09Jan2027". It omits the suffix of an ordinal such as "3rd".
func cutToken(text string) (token, remainingText string) {
	token, remainingText = cutWord(text)
	for size := 1; size < len(token); size++ {
		if isNumber := token[0]-'0' < 10; isNumber != (token[size]-'0' < 10) {
			if isNumber && len(token) == size+len("rd") && isListed(token[size:], " st nd rd th er ") {
				return token[:size], remainingText
			}
			return token[:size], text[len(text)-len(remainingText)-len(token)+size:]
		}
	}
	return token, remainingText
}

func splitTokens(text string) (tokens []string) {
	for token, remainingText := cutToken(text); token != ""; token, remainingText = cutToken(remainingText) {
		tokens = append(tokens, token)
	}
	return tokens
}

// monthNames has the names that monthPrefixes start.
//
//nolint:misspell // These are not all English.
const monthNames = " january february march april may june july august september october november december" +
	" janvier fevrier février mars avril mai juin juillet aout août septembre octobre novembre decembre décembre" +
	" enero febrero marzo abril mayo junio julio agosto septiembre setiembre octubre noviembre diciembre" +
	" janeiro fevereiro março marco maio junho julho setembro outubro novembro dezembro"

// isDateText reports whether text has only numbers and months. Unlike findMonth, it does not take "decayed" for December.
func isDateText(text string) bool {
	for word, remainingText := cutToken(text); word != ""; word, remainingText = cutToken(remainingText) {
		if !startsWithNumber(word) && !isListed(word, " t z am pm utc gmt ") && !isMonthName(word) {
			return false
		}
	}
	return strings.ContainsAny(text, "0123456789")
}

func isMonthName(word string) bool {
	return len(word) >= len("Jan") && strings.Contains(monthNames, " "+strings.ToLower(word))
}

func isYear(word string) bool { return len(word) == len("2027") && strings.HasPrefix(word, "20") }
