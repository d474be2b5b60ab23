package sheet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// Events know a sender by eight digits, and whoever has those can end a sum's wait for it. Two devices may share them:
// by chance, which 20,000 senders do with a probability of 5%, or as copies of one disk. So a sender claims them before it registers or settles anything.
// A member claims the number 1. An attached device claims the next number in each process, so that of two copies one loses.

const (
	claimPrefix = hintPrefix + "sender/"
	// claimCheckTimeout bounds the delay of an answer to a sum.
	claimCheckTimeout = 3 * time.Second
)

// storedClaim is part of storedSender.
type storedClaim struct {
	// Count is the number of the claims that this directory has won for Device.
	Device string `json:"device,omitempty"`
	Count  int    `json:"count,omitempty"`
	// Nonce is the value of the next claim, which may have been stored.
	Nonce string `json:"nonce,omitempty"`
}

func formatClaimID(device string, number int) string {
	return fmt.Sprint(claimPrefix, device, "/", number)
}

// formatKey returns the resolver.Event.Key of a fingerprint.
func formatKey(key model.KeyFingerprint) string { return fmt.Sprintf("%016x", uint64(key)) }

// claimShortID returns nil once no other device acts under this one's eight digits. For that, an attached device may draw a new ID. It needs eventMutex.
func (s *Service) claimShortID(ctx context.Context) error {
	for {
		status := s.device.GetStatus()
		device, claim := FormatDevice(status.Device), s.claimAsMember
		if status.IsAttached {
			claim = s.claimAsAttached
		}
		isOwn, err := claim(ctx, status.Device)
		switch {
		case isOwn || err != nil:
			return err
		case !status.IsAttached:
			return newError(client.CodeNotMember, "the ID of another sender also starts with %s; `ceres role attached` and `ceres role member` draw a new one", device)
		}
		if err := s.device.ReplaceDeviceID(); err != nil {
			return err
		}
	}
}

func (s *Service) claimAsMember(ctx context.Context, id model.DeviceID) (isOwn bool, err error) {
	if claimed := s.sender.claimedID.Load(); claimed != nil && *claimed == id {
		return true, nil
	}
	if isOwn, err = s.events.Append(ctx, formatClaimID(FormatDevice(id), 1), []byte(id.String())); isOwn {
		s.sender.claimedID.Store(&id)
	}
	return isOwn, err
}

// claimAsAttached ends with a nonce that this process has drawn, because a copy of the disk may have the stored one too.
func (s *Service) claimAsAttached(ctx context.Context, id model.DeviceID) (isOwn bool, err error) {
	if claimed := s.sender.claimedID.Load(); claimed != nil && *claimed == id {
		return s.hasLatestClaim(ctx, id)
	}
	for {
		claim := s.sender.get().Claim
		if device := FormatDevice(id); claim.Device != device {
			claim = storedClaim{Device: device}
		}
		isDrawn := claim.Nonce == ""
		claim.Nonce = cmp.Or(claim.Nonce, client.GenerateToken())
		if err := s.sender.update(func(state *storedSender) { state.Claim = claim }); err != nil {
			return false, err
		}
		if isOwn, err = s.events.Append(ctx, formatClaimID(claim.Device, claim.Count+1), []byte(claim.Nonce)); !isOwn {
			return false, err
		}
		// If this is not stored, the next start repeats the claim.
		_ = s.sender.update(func(state *storedSender) { state.Claim = storedClaim{Device: claim.Device, Count: claim.Count + 1} })
		if isDrawn {
			s.sender.claimedID.Store(&id)
			return true, nil
		}
	}
}

// hasLatestClaim is false before this process has claimed id, and after a copy of its running disk has.
func (s *Service) hasLatestClaim(ctx context.Context, id model.DeviceID) (bool, error) {
	if claimed := s.sender.claimedID.Load(); claimed == nil || *claimed != id {
		return false, nil
	}
	claim := s.sender.get().Claim
	later, err := s.events.ReadJob(ctx, formatClaimID(claim.Device, claim.Count+1), 0)
	return later == nil && err == nil, err
}

// mayAnswerSum blocks on an attached device, whose answer must not stand for a copy's.
func (s *Service) mayAnswerSum() bool {
	if !s.device.IsAttached() {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), claimCheckTimeout)
	defer cancel()
	isLatest, _ := s.hasLatestClaim(ctx, s.device.GetStatus().Device) // The sum asks again.
	if !isLatest {
		s.sender.hasClaimDoubt.Store(true)
		s.Wake()
	}
	return isLatest
}

// ensureClaim reports whether this device's own sum may take its outbox for that of its eight digits.
func (s *Service) ensureClaim(ctx context.Context) bool {
	if !s.device.IsAttached() || !s.sender.get().IsAwaited {
		return !s.device.IsAttached()
	}
	s.sender.eventMutex.Lock()
	defer s.sender.eventMutex.Unlock()
	return s.claimShortID(ctx) == nil
}
