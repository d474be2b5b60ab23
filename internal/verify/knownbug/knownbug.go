// Package knownbug marks the tests of docs/known-issues as expected to fail.
package knownbug

import "testing"

// Expect takes the result of a check of the right behaviour, which an open bug violates.
// It logs the violation, and fails the test if there is none. A test reports failures of its set-up as usual.
func Expect(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s passes unexpectedly: make it an ordinary test, and remove its row from docs/known-issues", t.Name())
		return
	}
	t.Logf("expected failure: %v", violation)
}
