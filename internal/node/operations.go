package node

import (
	"context"
	"fmt"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// listPageSize is the approximate size of one page of a listing, in bytes.
const listPageSize = 2 << 20

// ListPage returns the page of the mesh's jobs that starts at from.
func (n *Node) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	d := n.driver.Load()
	if d.attachment != nil {
		return d.attachment.listPage(ctx, filter, from)
	}
	return call(ctx, d, func(done func(model.ListPage)) {
		d.startRequest(ctx, func() { d.core.ListPage(filter, from, listPageSize, done) })
	})
}

// Describe returns what a job's group and lease holders know about it.
func (n *Node) Describe(ctx context.Context, id string) (model.JobDescription, error) {
	if err := model.ValidateJobID(id); err != nil {
		return model.JobDescription{}, fmt.Errorf("%w: %w", ErrInvalidJobID, err)
	}
	d := n.driver.Load()
	if d.attachment != nil {
		return d.attachment.describeJob(ctx, id)
	}
	return call(ctx, d, func(done func(model.JobDescription)) { d.core.Describe(id, done) })
}

// SurveyMembers finds the members of the installed view that answer this device.
func (n *Node) SurveyMembers(ctx context.Context) (membership.Survey, error) {
	d := n.driver.Load()
	return call(ctx, d, d.core.SurveyMembers)
}

// QueryMembers returns the answers that the members' applications give within a few seconds.
func (n *Node) QueryMembers(ctx context.Context, request model.Query) (model.QueryResult, error) {
	d := n.driver.Load()
	if d.attachment != nil {
		return d.attachment.queryMembers(ctx, request)
	}
	if request.IncludesAttached {
		return d.queryAllDevices(ctx, request.Text)
	}
	return call(ctx, d, func(done func(model.QueryResult)) { d.core.QueryMembers(request, done) })
}

// SetQueryResponder sets the function that answers queries. It must not block on a member. Until it is set, the device objects to every query.
func (n *Node) SetQueryResponder(objectsTo func(query string) bool) {
	n.queryResponder.Store(&objectsTo)
}

func (n *Node) objectsTo(query string) bool {
	if query == respondersQuery {
		return len(n.responders.listPeers()) > 0
	}
	objectsTo := n.queryResponder.Load()
	return objectsTo == nil || (*objectsTo)(query)
}

// GetAuthority returns the public key of the mesh's administrator.
func (n *Node) GetAuthority() identity.Authority { return n.driver.Load().device.Authority }
