package machine

// Assert panics if a state machine has broken invariant, so that the device stops before any output depends on that.
// No message and no stored value may be able to make isTrue false.
func Assert(isTrue bool, invariant string) {
	if !isTrue {
		panic("protocol invariant is broken: " + invariant)
	}
}
