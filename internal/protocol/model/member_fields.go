package model

// MemberVersionTag is the extension of a Member that holds the version of its program. It is only displayed.
const MemberVersionTag ExtensionTag = 1

// MemberNameTag is the extension of a Member that holds its name. It is only displayed.
const MemberNameTag ExtensionTag = 2

// GetName returns the name of the member's device, or "" if it has none.
func (m *Member) GetName() string { return m.Extensions.Decode()[MemberNameTag] }

// GetVersion returns the version of the member's program, or "" if it has announced none.
func (m *Member) GetVersion() string { return m.Extensions.Decode()[MemberVersionTag] }
