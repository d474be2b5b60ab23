package node

import (
	"context"
	"errors"
	"fmt"

	"cepheid.example/ceres/internal/node/datadir"
)

// Role is the part that a device has in its mesh.
type Role = datadir.Role

// The values of Role.
const (
	RoleMember   = datadir.RoleMember
	RoleAttached = datadir.RoleAttached
)

// defaultMaxMemberCount is the size beyond which the cost of views, which grows with the members, slows every job.
const defaultMaxMemberCount = 5000

// mayAttach reports whether this device is joining for the first time, without a chosen role.
func (d *driver) mayAttach() bool {
	return d.attachment == nil && d.node.config.Role == "" && !d.join.hasJoined && d.view.Load() == nil
}

// attachInstead follows transport.ErrMeshFull.
func (n *Node) attachInstead() (err error) {
	if n.role, err = n.directory.ResolveRole(RoleAttached, ""); err != nil {
		return err
	}
	n.logger.Warn("the mesh has enough members, so this device attaches instead; `ceres role member` makes it one anyway")
	return n.startDriver(false)
}

// roleChangeError is the cause with which ChangeRole stops a driver.
type roleChangeError struct {
	role    Role
	started chan struct{} // closed once the next driver runs
}

func (e *roleChangeError) Error() string {
	return fmt.Sprintf("the device is changing its role to %s", e.role)
}

// ChangeRole restarts the device in the other role, under a new ID. It must have completed LeavePermanently.
func (n *Node) ChangeRole(role Role) error {
	d := n.driver.Load()
	status := n.GetStatus()
	if !status.HasLeft || status.DepartingShards > 0 || status.HasDisputes || status.HasLostPayload || status.IsAttached == (role == RoleAttached) {
		return fmt.Errorf("the device cannot take the role %s: it has it already, or has not left the mesh", role)
	}
	return n.restartInRole(d, role)
}

// ReplaceDeviceID restarts an attached device under a new ID, with the same key. Requests in flight fail with ErrClosed.
func (n *Node) ReplaceDeviceID() error {
	d := n.driver.Load()
	if d.attachment == nil {
		return errors.ErrUnsupported
	}
	return n.restartInRole(d, RoleAttached)
}

func (n *Node) restartInRole(d *driver, role Role) error {
	change := &roleChangeError{role: role, started: make(chan struct{})}
	d.cancel(change)
	if !errors.Is(context.Cause(d.context), change) {
		return ErrClosed
	}
	select {
	case <-change.started:
		return nil
	case <-n.done:
		return errors.Join(ErrClosed, n.err)
	}
}

func (n *Node) applyRoleChange(change *roleChangeError) error {
	if err := n.directory.ChangeRole(change.role); err != nil {
		return fmt.Errorf("%w: %w", change, err)
	}
	n.logger.Info("restarting as a new device", "role", change.role, "previous_device", n.driver.Load().device.ID)
	n.role = change.role
	err := n.startDriver(false)
	if err == nil {
		close(change.started)
	}
	return err
}
