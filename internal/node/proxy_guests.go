package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A guest is an attached device without a member's invite. Its software may lie, so its proxy checks each request.

// renewalSecretSpacing, for each member, is the range of the delay after which one adds a missing model.Policy.RenewalSecret.
const renewalSecretSpacing = 200 * time.Millisecond

// GuestPolicy is the application's rule for the jobs and names of guests. Its errors reach the guest as ErrForbidden.
type GuestPolicy interface {
	// CheckSubmission judges a job whose Origin.Device is the guest. readInput returns its input.
	CheckSubmission(ctx context.Context, job *model.Job, readInput func() ([]byte, error)) error
	// MayRun reports whether the guest may compute the outcome of such a job itself.
	MayRun(job *model.Job) bool
	// MayRead and MayList judge the jobs of other devices.
	MayRead(id string) bool
	MayList(job *model.ListedJob) bool
	// FilterWrite returns what becomes of a write to the catalog, which may be nothing.
	FilterWrite(ctx context.Context, guest model.DeviceID, write model.CatalogWrite) ([]model.CatalogWrite, error)
}

// SetGuestPolicy lets this member serve guests.
func (n *Node) SetGuestPolicy(policy GuestPolicy) { n.guestPolicy.Store(&policy) }

// runGuestOperation refuses any operation that it does not name.
func (s proxyService) runGuestOperation(ctx context.Context, from *model.Peer, request *wire.ProxyRequest, response *wire.ProxyResponse) (err error) {
	stored := s.node.guestPolicy.Load()
	if stored == nil {
		return proxy.ErrUnfit
	}
	policy, job, wait := *stored, &request.Job, time.Duration(request.WaitMillis)*time.Millisecond
	switch request.Operation {
	case wire.ProxySubmit:
		if !policy.MayRun(job) {
			request.Worker = model.WorkerOffer{}
		}
		response.Answer, err = takeAddress(s.submitForDevice(ctx, from, request, func(inputs []model.BlobRef) error {
			return s.checkGuestJob(ctx, policy, request, inputs)
		}))
		return err
	case wire.ProxyRead, wire.ProxyFetchOutput:
		answer, err := s.node.Get(ctx, job.ID, wait)
		isStored := answer.State == model.StateSaved || answer.State == model.StateCommitted
		switch {
		case err != nil:
			return err
		case isStored && answer.Origin.Device != from.Device && !policy.MayRead(job.ID):
			return makeUnreadableError(job.ID)
		case request.Operation == wire.ProxyFetchOutput:
			return s.storeOutput(ctx, from, &answer)
		}
		response.Answer = &answer
		return nil
	case wire.ProxyListPage:
		if response.Page, err = takeAddress(s.node.ListPage(ctx, request.Filter, request.From)); err == nil {
			response.Page.Jobs = slices.DeleteFunc(slices.Clone(response.Page.Jobs), func(job model.ListedJob) bool { return !policy.MayList(&job) })
		}
		return err
	case wire.ProxyUpdateCatalog:
		request.Change, err = filterGuestChange(ctx, policy, from.Device, request.Change)
	case wire.ProxyDescribe:
		if !policy.MayRead(job.ID) {
			err = makeUnreadableError(job.ID)
		}
	case wire.ProxyQueryMembers, wire.ProxyReadView:
	default:
		err = fmt.Errorf("%w: operation %d", ErrForbidden, request.Operation)
	}
	if err != nil {
		return err
	}
	return s.runOperation(ctx, from, request, response)
}

func makeUnreadableError(id string) error {
	return fmt.Errorf("%w: job %q holds another device's file", ErrForbidden, id)
}

func filterGuestChange(ctx context.Context, policy GuestPolicy, guest model.DeviceID, change model.CatalogChange) (filtered model.CatalogChange, err error) {
	switch {
	case len(change.Entries) > 0 || len(change.Writes) > 1:
		err = fmt.Errorf("%w: a change of %d names", ErrForbidden, change.CountItems())
	case len(change.Writes) == 1:
		filtered.Writes, err = policy.FilterWrite(ctx, guest, change.Writes[0])
	}
	return filtered, err
}

// checkGuestJob follows the copying of inputs. This member may have had one before, as the input of another crew's job.
// The guest must prove that it has each, because its program could otherwise copy any input whose digest a read has shown.
func (s proxyService) checkGuestJob(ctx context.Context, policy GuestPolicy, request *wire.ProxyRequest, inputs []model.BlobRef) error {
	job := &request.Job
	expected, err := s.provePossession(job.Origin.Device, inputs)
	if err != nil {
		return err
	} else if !slices.Equal(request.Proofs[:min(len(request.Proofs), len(expected))], expected) {
		// The device may not know yet that its invite has been replaced. Its search for another proxy tells it.
		return fmt.Errorf("%w: the device has not proven that it has the job's inputs", proxy.ErrUnfit)
	}
	return policy.CheckSubmission(ctx, job, func() ([]byte, error) {
		if job.Spec.Input.IsInline() {
			return job.Input, nil
		}
		reader, err := s.blobs.Open(job.Spec.Input)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		return io.ReadAll(reader)
	})
}

// provePossession returns the hash of device and the content of each of refs.
func (d *driver) provePossession(device model.DeviceID, refs []model.BlobRef) (proofs []model.Digest, _ error) {
	for _, ref := range refs {
		reader, err := d.blobs.Open(ref)
		if err != nil {
			return nil, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, io.MultiReader(bytes.NewReader(device[:]), reader))
		if err := errors.Join(err, reader.Close()); err != nil {
			return nil, err
		}
		proofs = append(proofs, model.Digest(hash.Sum(nil)))
	}
	return proofs, nil
}

type blobOffer struct {
	device model.DeviceID
	ref    model.BlobRef
}

// blobOffers counts the running calls that name each blob. A guest may fetch no other.
type blobOffers struct {
	mutex  sync.Mutex
	counts map[blobOffer]int
}

func (o *blobOffers) addCount(offer blobOffer, change int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.counts == nil {
		o.counts = map[blobOffer]int{}
	}
	if o.counts[offer] += change; o.counts[offer] == 0 {
		delete(o.counts, offer)
	}
}

func (o *blobOffers) isOffered(device model.DeviceID, ref model.BlobRef) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.counts[blobOffer{device, ref}] > 0
}

// offerBlob pins ref, and lets an attached device fetch it, until ctx ends.
func (d *driver) offerBlob(ctx context.Context, to *model.Peer, ref model.BlobRef) {
	offer, unpin := blobOffer{to.Device, ref}, d.blobs.Pin(ref)
	d.blobOffers.addCount(offer, 1)
	context.AfterFunc(ctx, func() {
		d.blobOffers.addCount(offer, -1)
		unpin()
	})
}

// renewCertificate returns the renewal token of an attached device. In a mesh of an earlier release, some member first adds the secret.
func (s proxyService) renewCertificate(view *placement.View, device *model.Peer) string {
	if view.Policy.RenewalSecret == "" && s.isAddingRenewalSecret.CompareAndSwap(false, true) {
		time.AfterFunc(rand.N(time.Duration(len(view.Members))*renewalSecretSpacing), func() {
			defer s.isAddingRenewalSecret.Store(false)
			if s.view.Load().Policy.RenewalSecret == "" {
				_ = s.node.Amend(s.context, membership.Amendment{RenewalSecret: identity.NewRenewalSecret()}) // The next device repeats it.
			}
		})
	}
	return identity.IssueRenewalToken(&view.Policy, device.Key)
}
