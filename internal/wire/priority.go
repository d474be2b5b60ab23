package wire

// IsGroupRequest reports whether message is work for its receiver as a member of a job's group. A device
// that falls behind handles those last, because the other members can form a majority without it.
func IsGroupRequest(message Message) bool {
	switch message.(type) {
	case *Prepare, *Accept, *Release, *Confirm, *ReadRequest:
		return true
	}
	return false
}
