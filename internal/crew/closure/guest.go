package closure

import (
	"bytes"
	"context"
)

// IsIndexKey reports whether key is that of the closures in the catalog.
func IsIndexKey(key string) bool { return key == indexKey }

// SaveGuestReport saves value if it is the report that the job ID id names, and reports whether it is.
// An index from a guest could omit reports, so its proxy writes that instead. The guest then finds its report in the catalog.
func (s *Service) SaveGuestReport(ctx context.Context, id string, value []byte) (isReport bool, err error) {
	decoded, _ := DecodeEvent(value)
	if decoded == nil || id != EventPrefix+decoded.ID || decoded.Report == nil || len(decoded.EndedIDs) > 0 ||
		decoded.Report.LayerSize != len(decoded.Report.Layer) || !bytes.Equal(decoded.Encode(), value) {
		return false, nil
	}
	_, err = s.SaveEvent(ctx, decoded)
	return true, err
}
