// Package sharedtest provides an in-memory mesh for the tests of package shared and its users.
package sharedtest

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// Catalog gives a fake device the catalog's methods. The zero value is that of a new mesh.
type Catalog struct {
	mutex   sync.Mutex
	catalog model.Catalog
	stamp   model.CatalogStamp
	// isUpgraded means that the catalog starts without model.CatalogStartKey.
	isUpgraded bool
}

// UpdateCatalog applies change at once.
func (c *Catalog) UpdateCatalog(_ context.Context, change model.CatalogChange) (model.Catalog, model.Cause, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.catalog == nil && !c.isUpgraded {
		c.catalog = model.Catalog{{Key: model.CatalogStartKey, Versions: []model.CatalogVersion{{ID: 1}}}}
	}
	c.stamp.Epoch++
	c.catalog = c.catalog.ApplyChange(change, c.stamp)
	return c.catalog, model.CauseNone, nil
}

// GetCatalog returns the latest catalog.
func (c *Catalog) GetCatalog() model.Catalog {
	catalog, _, _ := c.UpdateCatalog(context.Background(), model.CatalogChange{})
	return catalog
}

// MakeOrigin returns the origin of device 0.
func (*Catalog) MakeOrigin(fileName string) model.Origin { return model.Origin{FileName: fileName} }

// Mesh is one history of a mesh.
type Mesh struct {
	*eventtest.Mesh
	Catalog
	Policy model.Policy
	// Members may change while the mesh is in use.
	Members atomic.Pointer[[]*model.Member]
}

// NewMesh returns a mesh without jobs. With isUpgraded, it is older than the catalog.
func NewMesh(isUpgraded bool) *Mesh {
	mesh := &Mesh{Mesh: eventtest.NewMesh(), Catalog: Catalog{isUpgraded: isUpgraded}}
	mesh.RunProgram = func(_ model.Spec, input []byte) *model.Outcome { return eventtest.MakeOutcome(input) }
	return mesh
}

// UpdateCatalog calls Intercept before and after the change.
func (m *Mesh) UpdateCatalog(ctx context.Context, change model.CatalogChange) (model.Catalog, model.Cause, error) {
	if m.Intercept == nil || m.Intercept() {
		if catalog, cause, err := m.Catalog.UpdateCatalog(ctx, change); m.Intercept == nil || m.Intercept() {
			return catalog, cause, err
		}
	}
	return nil, model.CauseTimeout, nil
}

// Fork returns a second history that starts with the state of m.
func (m *Mesh) Fork() *Mesh {
	other := NewMesh(true)
	other.stamp.Branch, other.Policy = rand.Uint64(), m.Policy
	other.MergeCatalog(m)
	other.Merge(m.Mesh)
	return other
}

// MergeCatalog is the first half of the merge of a fork. Merge adds the jobs.
func (m *Mesh) MergeCatalog(other *Mesh) {
	_, _, _ = m.Catalog.UpdateCatalog(context.Background(), model.CatalogChange{Entries: other.GetCatalog()})
}

// Device is a shared.Device of a Mesh.
type Device struct {
	*Mesh
	ID         model.DeviceID
	Superseded node.SupersededOutcomes
	// HasDisputes may change while the device is in use.
	HasDisputes atomic.Bool
}

// NewDevice returns a device with a key of its own.
func (m *Mesh) NewDevice() *Device {
	var key model.PublicKey
	for index := range key {
		key[index] = byte(rand.Uint32())
	}
	return &Device{Mesh: m, ID: model.DeriveDeviceID(key, 0)}
}

// MakeOrigin returns the origin of d.
func (d *Device) MakeOrigin(fileName string) model.Origin {
	return model.Origin{Device: d.ID, UnixSeconds: 1, FileName: fileName}
}

// OpenProgram finds no program.
func (*Device) OpenProgram(model.Digest) (io.ReadCloser, error) { return nil, node.ErrUnknownProgram }

// IsGroupMember models a device that has outputs only in its cache.
func (*Device) IsGroupMember(model.Shard) bool { return false }

// GetView returns a view with Policy.
func (d *Device) GetView() node.View { return node.View{Policy: d.Policy} }

// ReadView returns a view with Members.
func (d *Device) ReadView(context.Context) (node.View, error) {
	return node.View{Members: *cmp.Or(d.Members.Load(), new([]*model.Member))}, nil
}

// GetStatus describes a member with a majority.
func (d *Device) GetStatus() node.Status {
	return node.Status{Status: model.Status{Device: d.ID, HasMajority: true, HasDisputes: d.HasDisputes.Load()}, Superseded: d.Superseded}
}
