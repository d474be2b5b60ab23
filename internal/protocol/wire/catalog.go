package wire

import "cepheid.example/ceres/internal/protocol/model"

// The formats of the catalog. Views store them, so they are part of the disk format.
var (
	CatalogFormat      = Format[model.Catalog]{"catalog", func(c *coder, catalog *model.Catalog) { codeList(c, catalog, codeCatalogEntryPointer) }}
	CatalogEntryFormat = Format[model.CatalogEntry]{"catalog entry", codeCatalogEntry}
	CatalogWriteFormat = Format[model.CatalogWrite]{"catalog write", codeCatalogWrite}
)

// CatalogRequest asks the leader for a view with Change. The installed views are its only answer.
type CatalogRequest struct{ Change model.CatalogChange }

func (m *CatalogRequest) code(c *coder) {
	codeList(c, &m.Change.Writes, codeCatalogWrite)
	codeList(c, &m.Change.Entries, codeCatalogEntryPointer)
}

func codeCatalogStamp(c *coder, stamp *model.CatalogStamp) {
	codeUint(c, &stamp.Branch)
	codeUint(c, &stamp.Epoch)
}

func codeCatalogEntryPointer(c *coder, entry **model.CatalogEntry) {
	codeRequired(c, entry, codeCatalogEntry)
}

func codeCatalogEntry(c *coder, entry *model.CatalogEntry) {
	codeString(c, &entry.Key)
	codeList(c, &entry.Versions, func(c *coder, version *model.CatalogVersion) {
		codeRandomUint(c, &version.ID)
		codeCatalogStamp(c, &version.Stamp)
		codeString(c, &version.Value)
	})
	codeList(c, &entry.ReplacedIDs, codeRandomUint)
	codeList(c, &entry.ReplacedStamps, codeCatalogStamp)
}

func codeCatalogWrite(c *coder, write *model.CatalogWrite) {
	codeString(c, &write.Key)
	codeRandomUint(c, &write.ID)
	codeString(c, &write.Value)
	codeList(c, &write.Parents, codeRandomUint)
	codeBool(c, &write.IsConcurrent)
	codeUint(c, &write.KeyLimit)
}

// CatalogPollRequest asks a poller whether the sender's view has the latest catalog (N2).
type CatalogPollRequest struct{ ID uint64 }

func (m *CatalogPollRequest) code(c *coder) { codeRandomUint(c, &m.ID) }

// CatalogPollResult follows a successful poll that began after the request with this ID.
type CatalogPollResult struct {
	ID        uint64
	IsCurrent bool
}

func (m *CatalogPollResult) code(c *coder) {
	codeRandomUint(c, &m.ID)
	codeBool(c, &m.IsCurrent)
}
