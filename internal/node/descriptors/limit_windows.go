package descriptors

// getLimit returns the number of handles that a process can have.
func getLimit() int { return 1 << 24 }
