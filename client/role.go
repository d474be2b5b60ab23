package client

import (
	"context"
	"encoding/json"
	"net/http"
)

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

// RoleChange is the body of [Client.ChangeRole].
type RoleChange struct {
	Role Role `json:"role"`
}

// ChangeRole makes the node leave as [Client.LeaveMesh] does, and return in role under a new device ID.
// It has no effect on a node that has that role.
func (c *Client) ChangeRole(ctx context.Context, role Role) (*Status, error) {
	body, _ := json.Marshal(RoleChange{Role: role}) // cannot fail for a string
	return requestJSON[Status](ctx, c, http.MethodPut, "/v1/role", body)
}
