// Package shared publishes inputs and programs under names.
//
// The content of a file is the output of a job that copies its input, and whose ID is the digest. A name is a key of the
// view's catalog, whose versions are Files. The catalog makes a publication a compare-and-swap and a lookup one barrier, and
// leaves a name with several versions if both sides of a fork have changed it. Such a name has no content until it is published again.
//
// convert.go and legacy.go turn the job logs in which earlier releases kept names into versions. Nothing else reads those logs.
package shared

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxConcurrentReads bounds the files that one request reads at a time.
const maxConcurrentReads = 8

// Device is the part of [node.Node] that a service uses.
type Device interface {
	event.Device
	OpenProgram(digest model.Digest) (io.ReadCloser, error)
	IsGroupMember(shard model.Shard) bool
	UpdateCatalog(ctx context.Context, change model.CatalogChange) (model.Catalog, model.Cause, error)
	GetCatalog() model.Catalog
	MakeOrigin(fileName string) model.Origin
	GetView() node.View
	ReadView(ctx context.Context) (node.View, error)
	GetStatus() node.Status
}

// Service is safe for concurrent use.
type Service struct {
	device        Device
	jobs          *event.Store
	installations singleflight.Group // by digest
	conversion    conversionState
	// seenDigests holds, by name, the model.Digest that this device's owner has last downloaded or published under it.
	seenDigests sync.Map

	mutex sync.Mutex
	sizes map[model.Digest]uint32
}

// NewService returns a service with empty caches.
func NewService(device Device) *Service {
	return &Service{device: device, jobs: event.NewStore(device), sizes: map[model.Digest]uint32{}}
}

// UpdateCatalog applies change, and returns the latest catalog.
func (s *Service) UpdateCatalog(ctx context.Context, change model.CatalogChange) (model.Catalog, error) {
	catalog, cause, err := s.device.UpdateCatalog(ctx, change)
	if cause == model.CauseOverloaded {
		err = &event.UnavailableError{Answer: model.MakeRefusal(model.RefusalMemoryLimit)}
	} else if cause != model.CauseNone {
		err = &event.UnavailableError{Answer: model.Answer{Cause: cause}}
	}
	return catalog, err
}

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// unavailableError matches node.ErrOutputUnavailable, so that the outbox waits, and does not take the name for unpublished.
type unavailableError struct{ error }

func (e unavailableError) Unwrap() []error { return []error{e.error, node.ErrOutputUnavailable} }

// NewUnavailableError reports shared content that is unreadable until a device returns or a person acts.
func NewUnavailableError(format string, arguments ...any) error {
	return unavailableError{newError(client.CodeOutputUnavailable, format, arguments...)}
}

// MapConcurrently returns the results of compute for the items, in order. It starts no call after one has failed.
func MapConcurrently[Item, Result any](items []Item, compute func(Item) (Result, error)) ([]Result, error) {
	results := make([]Result, len(items))
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentReads)
	for index := 0; index < len(items) && failure.Err() == nil; index++ {
		group.Go(func() (err error) {
			results[index], err = compute(items[index])
			return err
		})
	}
	return results, group.Wait()
}
