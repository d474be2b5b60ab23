package wire

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// The members of the largest view need the other part of a message.
func TestFullCatalogFitsASnapshot(t *testing.T) {
	var catalog model.Catalog
	for round := range model.MaxReplacedIDs {
		var change model.CatalogChange
		for index := range model.MaxCatalogKeyCount {
			key := fmt.Sprintf("%0*d", model.MaxCatalogKeySize, index)
			change.Writes = append(change.Writes, model.CatalogWrite{
				Key: key, ID: rand.Uint64(), Value: strings.Repeat("v", model.MaxCatalogValueSize), Parents: catalog.FindEntry(key).ListVersionIDs(),
			})
		}
		catalog = catalog.ApplyChange(change, model.CatalogStamp{Branch: rand.Uint64() >> 8, Epoch: model.Epoch(1<<27 + round)})
	}
	if size := len(CatalogFormat.Append(nil, &catalog)); len(catalog) != model.MaxCatalogKeyCount || size > MaxEnvelopeSize*2/5 {
		t.Errorf("%d keys take %d bytes; expected at most two fifths of %d", len(catalog), size, MaxEnvelopeSize)
	}
}
