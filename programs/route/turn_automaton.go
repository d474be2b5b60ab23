package main

import "slices"

// maxTurnStateCount bounds the memory of a turnAutomaton.
const maxTurnStateCount = 25_000

// step is a segment in the direction of travel. It has positions, so a restriction also holds on a copy of its road.
type step struct {
	from, to position
}

// turnAutomaton is an Aho-Corasick automaton of the sequences of steps that turn restrictions name. State 0 is the empty sequence.
type turnAutomaton struct {
	states      []turnState
	transitions map[turnTransition]int32
}

type turnTransition struct {
	state int32
	step  step
}

type turnState struct {
	suffix      int32 // the state of the longest proper suffix, set by advanceState
	isForbidden bool
	// If isMandatory is set, the next step must be among exits.
	isMandatory bool
	exits       []step
}

func newTurnAutomaton() *turnAutomaton {
	return &turnAutomaton{make([]turnState, 1), map[turnTransition]int32{}}
}

func (t *turnAutomaton) isFull() bool { return len(t.states) > maxTurnStateCount }

// addTransition returns the state for the sequence of state followed by next. A full automaton adds none.
func (t *turnAutomaton) addTransition(state int32, next step) int32 {
	child, isKnown := t.transitions[turnTransition{state, next}]
	if !isKnown && !t.isFull() {
		child = int32(len(t.states))
		t.states = append(t.states, turnState{})
		t.transitions[turnTransition{state, next}] = child
	}
	return child
}

// requireExits forbids all steps after state but exits. The exits of several restrictions intersect.
func (t *turnAutomaton) requireExits(state int32, exits ...step) {
	s := &t.states[state]
	if s.isMandatory {
		s.exits = slices.DeleteFunc(s.exits, func(exit step) bool { return !slices.Contains(exits, exit) })
	} else {
		s.isMandatory, s.exits = true, slices.Clone(exits)
	}
}

// advanceState returns the state after next, and whether all restrictions permit that step.
func (t *turnAutomaton) advanceState(state int32, next step) (int32, bool) {
	suffix, isPermitted := int32(0), true
	if current := &t.states[state]; state != 0 {
		suffix, isPermitted = t.advanceState(current.suffix, next)
		isPermitted = isPermitted && (!current.isMandatory || slices.Contains(current.exits, next))
	}
	child, isKnown := t.transitions[turnTransition{state, next}]
	if !isKnown {
		return suffix, isPermitted
	}
	t.states[child].suffix = suffix
	return child, isPermitted && !t.states[child].isForbidden
}
