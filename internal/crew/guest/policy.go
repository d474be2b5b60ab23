// Package guest holds an attached device without a member's invite to the rights of a guest token.
//
// Such a device runs the ordinary services, so its proxy sees only jobs, listings and writes to the catalog.
// The package that defines a reserved job ID or a key says what a guest may store there. Anything else is refused.
package guest

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// Policy implements [node.GuestPolicy].
type Policy struct {
	sheets   *sheet.Service
	files    *shared.Service
	closures *closure.Service
}

// NewPolicy returns the policy of a member. sheets belongs to device.
func NewPolicy(device shared.Device, sheets *sheet.Service) *Policy {
	files := shared.NewService(device)
	return &Policy{sheets, files, closure.NewService(device, files)}
}

// CheckSubmission allows any job under an unreserved ID.
func (p *Policy) CheckSubmission(ctx context.Context, job *model.Job, readInput func() ([]byte, error)) error {
	if sheet.CheckJobID(job.ID) == nil || shared.IsContentJob(job) {
		return nil
	}
	value, isEvent, err := readEvent(job, readInput)
	isAllowed := false
	switch {
	case !isEvent || err != nil:
	case strings.HasPrefix(job.ID, closure.EventPrefix):
		isAllowed, err = p.closures.SaveGuestReport(ctx, job.ID, value)
	case template.IsGuestEvent(job.ID, value):
		isAllowed = true
	default:
		isAllowed, err = p.sheets.IsGuestEvent(ctx, job.Origin.Device, job.ID, value)
	}
	return convertResult(isAllowed, err, "it may not store this job under the ID %q", job.ID)
}

// readEvent returns the value of a job that event.Store.Append could have made.
func readEvent(job *model.Job, readInput func() ([]byte, error)) (value []byte, isEvent bool, err error) {
	arguments := job.Spec.Parameters.Decode().Arguments
	switch plain := (model.ParameterValues{Arguments: arguments}); {
	case job.Spec.Program.Digest != event.ProgramDigest || job.Spec.Parameters != plain.Encode():
		return nil, false, nil
	case len(arguments) > 0:
		return []byte(arguments[0]), len(arguments) == 1 && job.Spec.Input.Size == 0, nil
	}
	value, err = readInput()
	return value, true, err
}

// convertResult makes an error of this member one after which the device tries another.
func convertResult(isAllowed bool, err error, format string, arguments ...any) error {
	switch {
	case errors.Is(err, client.CodeTooLarge):
		return fmt.Errorf("%w: %w", node.ErrTooLarge, err)
	case err != nil:
		return fmt.Errorf("%w: %w", node.ErrProxyFailed, err)
	case !isAllowed:
		return fmt.Errorf("%w: %s", node.ErrForbidden, fmt.Sprintf(format, arguments...))
	}
	return nil
}

// MayRun excludes the jobs whose outputs other devices rely on. A sum takes a sheet for a copy of any other with its input's digest.
func (*Policy) MayRun(job *model.Job) bool {
	return sheet.CheckJobID(job.ID) == nil && !sheet.IsResolverInput(job.ID, job.Spec.Program.Digest.String())
}

// MayRead allows any job whose ID the guest knows, except the stored file of a sheet.
func (*Policy) MayRead(id string) bool { return !template.IsStoredSheet(id) }

// MayList allows what the sum of a day needs.
func (p *Policy) MayList(job *model.ListedJob) bool {
	return p.MayRead(job.ID) && sheet.IsResolverInput(job.ID, job.Spec.Program.Digest.String())
}

// FilterWrite allows a guest's own publications. It drops an index of closures, since this member has stored the report.
func (p *Policy) FilterWrite(ctx context.Context, guest model.DeviceID, write model.CatalogWrite) ([]model.CatalogWrite, error) {
	if closure.IsIndexKey(write.Key) {
		return nil, nil
	}
	isAllowed, err := p.files.RestrictGuestWrite(ctx, guest, &write)
	return []model.CatalogWrite{write}, convertResult(isAllowed, err, "it may not publish this version of %q", write.Key)
}
