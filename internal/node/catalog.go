package node

import (
	"context"
	"errors"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// UpdateCatalog applies change, which is empty for a read. It returns the latest catalog, or the cause for which there is none.
func (n *Node) UpdateCatalog(ctx context.Context, change model.CatalogChange) (model.Catalog, model.Cause, error) {
	type result struct {
		catalog model.Catalog
		cause   model.Cause
	}
	d := n.driver.Load()
	if d.attachment != nil {
		return d.attachment.updateCatalog(ctx, change)
	}
	updated, err := tryCall(ctx, d, change.CountItems()*model.MaxCatalogValueSize, func(done func(result)) {
		d.core.UpdateCatalog(change, func(catalog model.Catalog, cause model.Cause) { done(result{catalog, cause}) })
	})
	if errors.Is(err, errQueueFull) {
		return nil, model.CauseOverloaded, nil
	}
	return updated.catalog, updated.cause, err
}

// GetCatalog returns the catalog of the installed view, which may be outdated. An attached device has the latest that it has read.
func (n *Node) GetCatalog() model.Catalog {
	if a := n.driver.Load().attachment; a != nil {
		return a.getCatalog()
	}
	if view := n.driver.Load().view.Load(); view != nil {
		return view.Catalog
	}
	return nil
}

// MakeOrigin returns the origin of a job that is submitted here now.
func (n *Node) MakeOrigin(fileName string) model.Origin {
	return n.driver.Load().makeOrigin(&Submission{FileName: fileName}, time.Now())
}
