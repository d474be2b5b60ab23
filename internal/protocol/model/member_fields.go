package model

// MemberVersionTag is the extension of a Member that holds the version of its program. It is only displayed.
const MemberVersionTag ExtensionTag = 1

// GetVersion returns the version of the member's program, or "" if it has announced none.
func (m *Member) GetVersion() string { return m.Extensions.Decode()[MemberVersionTag] }
