package sheet

import (
	"maps"
	"slices"

	"cepheid.example/ceres/client"
)

// modelSheet is a sheet with one site, whose quantities no other sheet has unless isRepeated is set. Sheets are named by their indexes.
type modelSheet struct {
	day, name                                       string
	site, rice                                      int
	hasSoap                                         bool
	isDelivery, isRejected, isWithdrawn, isRepeated bool
	correctedIndex                                  int // or -1
}

// modelQuestion is about two sheets, or with equal indexes about one.
type modelQuestion struct {
	kind              client.Question
	index, otherIndex int
}

// manualModel states the rules of docs/sheets.md, and shares no code with the resolver.
type manualModel struct {
	sheets       []modelSheet
	replacements [][2]int // the earlier sheet, and the later
	answers      map[modelQuestion]bool
}

func (m *manualModel) cloneModel() *manualModel {
	return &manualModel{slices.Clone(m.sheets), slices.Clone(m.replacements), maps.Clone(m.answers)}
}

func (m *manualModel) hasTotals(index int) bool {
	return !m.sheets[index].isRejected && !m.sheets[index].isWithdrawn
}

// findCurrent returns the sheet that counts instead of index, or index. If a replacement is rejected or withdrawn, the earlier sheet counts.
func (m *manualModel) findCurrent(index int) int {
	for _, pair := range m.replacements {
		if pair[0] == index && m.hasTotals(m.findCurrent(pair[1])) {
			return m.findCurrent(pair[1])
		}
	}
	return index
}

func (m *manualModel) listCurrent(day string) (indexes []int) {
	for index, sheet := range m.sheets {
		if (day == "" || sheet.day == day) && m.hasTotals(index) && m.findCurrent(index) == index {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (m *manualModel) listVersions(index int) []int {
	indexes := []int{index}
	for position := 0; position < len(indexes); position++ {
		for _, pair := range m.replacements {
			if side := slices.Index(pair[:], indexes[position]); side >= 0 && !slices.Contains(indexes, pair[1-side]) {
				indexes = append(indexes, pair[1-side])
			}
		}
	}
	return indexes
}

// replaceSheet also replaces the rejected corrections of the earlier sheet.
func (m *manualModel) replaceSheet(earlier, later int) {
	for index, sheet := range m.sheets {
		if sheet.isRejected && sheet.correctedIndex == earlier && m.findCurrent(index) == index {
			m.replacements = append(m.replacements, [2]int{index, later})
		}
	}
	m.replacements = append(m.replacements, [2]int{earlier, later})
}

func (m *manualModel) assignSheet(index int, day string) {
	for _, member := range m.listVersions(index) {
		m.sheets[member].day = day
	}
}

// areAdded applies "its corrections keep the answer".
func (m *manualModel) areAdded(index, otherIndex int) bool {
	for left := index; left >= 0; left = m.sheets[left].correctedIndex {
		for right := otherIndex; right >= 0; right = m.sheets[right].correctedIndex {
			if m.answers[modelQuestion{client.QuestionSameSite, left, right}] || m.answers[modelQuestion{client.QuestionSameSite, right, left}] {
				return true
			}
		}
	}
	return false
}

// isConfirmed reports whether the question about member is answered for it, or for index or a correction between the two.
// No sheet is asked about its own withdrawal.
func (m *manualModel) isConfirmed(kind client.Question, index, member int) bool {
	for ; index >= 0 && index != member; index = m.sheets[index].correctedIndex {
		if m.answers[modelQuestion{kind, index, index}] {
			return true
		}
	}
	return kind != client.QuestionWithdrawnVersion && m.answers[modelQuestion{kind, member, member}]
}

func (m *manualModel) listQuestions(day string) (questions []modelQuestion) {
	current := m.listCurrent(day)
	for position, index := range current {
		sheet := m.sheets[index]
		for member, earlier := range m.sheets {
			switch {
			case m.findCurrent(member) != index:
			case earlier.isRepeated && !m.isConfirmed(client.QuestionOtherDay, index, member):
				questions = append(questions, modelQuestion{client.QuestionOtherDay, index, index})
			case earlier.isWithdrawn && !m.isConfirmed(client.QuestionWithdrawnVersion, index, member):
				questions = append(questions, modelQuestion{client.QuestionWithdrawnVersion, index, index})
			}
		}
		for _, otherIndex := range current[:position] {
			other := m.sheets[otherIndex]
			isInConflict := sheet.site == other.site && (!sheet.isDelivery || !other.isDelivery || m.shareName(index, otherIndex))
			if (isInConflict || slices.Contains(m.listVersions(index), otherIndex)) && !m.areAdded(index, otherIndex) {
				questions = append(questions, modelQuestion{client.QuestionSameSite, index, otherIndex})
			}
		}
	}
	return questions
}

// shareName reports whether any versions of two current sheets have the same file name. Those with equal totals do.
func (m *manualModel) shareName(index, otherIndex int) bool {
	for left := range m.sheets {
		for right := range m.sheets {
			if m.sheets[left].name == m.sheets[right].name && m.findCurrent(left) == index && m.findCurrent(right) == otherIndex {
				return true
			}
		}
	}
	return false
}

// computeTotal returns the rice of day, or incompleteTotal.
func (m *manualModel) computeTotal(day string) (total int) {
	for index, sheet := range m.sheets {
		if sheet.day == day && sheet.isRejected && m.findCurrent(index) == index {
			return incompleteTotal
		}
	}
	if len(m.listQuestions(day)) > 0 {
		return incompleteTotal
	}
	for _, index := range m.listCurrent(day) {
		total += m.sheets[index].rice
	}
	return total
}

const incompleteTotal = -1
