package client

// Role is the part that a device has in its mesh.
type Role string

// The values of Role.
const (
	// RoleMember holds the view and a share of the jobs, and counts toward the majority.
	RoleMember Role = "member"
	// RoleAttached holds neither, and sends its requests through a member. It may sleep or be switched off at any time.
	RoleAttached Role = "attached"
)

// Proxy is the member through which an attached device sends its requests.
type Proxy struct {
	DeviceID string `json:"device_id"`
	Address  string `json:"address"`
	Nearby   bool   `json:"nearby"` // in the device's site
}
