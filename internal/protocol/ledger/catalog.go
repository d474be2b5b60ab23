package ledger

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// GetUnmergedCatalog returns the catalog of the histories that this device has left, or nil once its view has included that (N3).
func (l *Ledger) GetUnmergedCatalog() model.Catalog {
	if catalog := getValue(l, wire.CatalogFormat, []byte{prefixUnmergedCatalog}); catalog != nil {
		return *catalog
	}
	return nil
}

// KeepUnmergedCatalog adds catalog to GetUnmergedCatalog. It must be durable before the views that hold catalog are deleted.
func (l *Ledger) KeepUnmergedCatalog(catalog model.Catalog) {
	if !mutation.IsRemoved(mutation.CatalogOutlastsHistory) {
		merged := l.GetUnmergedCatalog().ApplyChange(model.CatalogChange{Entries: catalog}, model.CatalogStamp{})
		setValue(l, wire.CatalogFormat, []byte{prefixUnmergedCatalog}, &merged)
	}
}

// DeleteUnmergedCatalog makes GetUnmergedCatalog return nil.
func (l *Ledger) DeleteUnmergedCatalog() { l.storage.Delete([]byte{prefixUnmergedCatalog}) }
