package shared

import (
	"context"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
)

// IsContentJob reports whether job stores the file that its ID names.
func IsContentJob(job *model.Job) bool {
	program, _ := copyProgram.GetReference() // never fails
	suffix, hasPrefix := strings.CutPrefix(job.ID, formatContentID(job.Spec.Input.Digest, 0))
	return hasPrefix && (suffix == "" || suffix[0] == '/') && job.Spec == model.Spec{Program: program, Input: job.Spec.Input}
}

// RestrictGuestWrite reports whether write is a publication that a guest of device could have made.
// It removes the parents that it has not checked, so that the write fails if the name has such a version.
func (s *Service) RestrictGuestWrite(ctx context.Context, device model.DeviceID, write *model.CatalogWrite) (isAllowed bool, _ error) {
	next, decodeErr := decodeFile(write.Key, write.Value)
	isOwn := decodeErr == nil && next.guest != 0 && next.Origin.Device.GetKeyFingerprint() == device.GetKeyFingerprint()
	if !isOwn || CheckName(write.Key) != nil || write.IsConcurrent || next.Role == RoleUnpublished || next.Role == RoleProgram {
		return false, nil //nolint:nilerr // those errors are the reasons for the refusal
	}
	for _, ref := range []model.BlobRef{next.Content, next.Layer} {
		if ref == (model.BlobRef{}) {
			continue
		}
		// A name for content that is not published would make members use any blob that they have as a shared input.
		if found, err := s.FindContent(ctx, ref.Digest); found != ref {
			return false, err
		}
	}
	table, err := s.ReadTable(ctx)
	if err != nil {
		return false, err
	}
	current, err := table.findVersions(write.Key)
	checkedIDs := table.Catalog.FindEntry(write.Key).ListVersionIDs()
	write.Parents = slices.DeleteFunc(write.Parents, func(id uint64) bool { return !slices.Contains(checkedIDs, id) })
	write.KeyLimit = uint32(len(table.Catalog) - countNames(table.Catalog) + maxGuestNameCount)
	// Without parents it replaces nothing. The guest has lost a race, and its own check then names the other version.
	return len(write.Parents) == 0 || checkGuestRights(table, &next, current) == nil, err
}
