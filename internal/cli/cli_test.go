package cli

import (
	"reflect"
	"testing"
)

func TestEachCommandHasItsOwnGrammar(t *testing.T) {
	allCommands := newParser(t.Context(), &Console{}, "").Model.Children
	for _, expected := range allCommands {
		expectedCount := 1
		if expected.Group == nil {
			expectedCount = len(allCommands)
		}
		commands := newParser(t.Context(), &Console{}, expected.Name).Model.Children
		if len(commands) != expectedCount {
			t.Errorf("the grammar of %s has %d commands; expected %d", expected.Name, len(commands), expectedCount)
		} else if actual := commands[0]; expectedCount == 1 && !reflect.DeepEqual(actual.Tag, expected.Tag) {
			t.Errorf("the grammar of %s has the command %s", expected.Name, actual.Name)
		}
	}
}
