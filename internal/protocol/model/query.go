package model

// Query asks the applications of all members one question.
type Query struct {
	// Text is not empty, and opaque to the protocol.
	Text string
	// EndsAtMajority ends the query once more than half of the present members have answered without an objection.
	EndsAtMajority bool
	// IncludesAttached makes the node also ask the attached devices that answer queries. The core ignores it.
	IncludesAttached bool
}

// QueryResult holds answers that were given after the query began.
type QueryResult struct {
	// Objections has an entry for each member that has answered.
	Objections map[DeviceID]bool
	// HasRefusedFork means that a refused handshake hides a device of another history from one of them.
	HasRefusedFork bool
}

// CountAgreements returns the number of members that have answered without an objection.
func (r *QueryResult) CountAgreements() (count int) {
	for _, objects := range r.Objections {
		if !objects {
			count++
		}
	}
	return count
}
