package register

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// minRelayedProgramSize is the size from which a copy per device costs a backhaul more than the further hops delay a job.
	minRelayedProgramSize = 64 << 10
	maxRelayedPrograms    = 8
)

// RelayProgram starts to fetch a missing program of origin through this device's site, so that it crosses each backhaul once.
// A later FetchBlobs shares that transfer, and adds its sources as the last resort.
func (r *Register) RelayProgram(program model.BlobRef, origin *model.Peer) {
	env := r.env
	if !env.Congestion.HasSites || program.Size < minRelayedProgramSize || origin.Device == env.Self.Device || env.Host.HasBlob(program) ||
		len(r.relayedPrograms) == maxRelayedPrograms || slices.Contains(r.relayedPrograms, program) {
		return
	}
	var sources []model.Peer
	for _, member := range env.View.ListRelaySources(program.Digest, env.Self.Device, origin.Device) {
		env.SendRedundantly(&member.Peer, &wire.RelayRequest{Program: program, Origin: origin.Device})
		sources = append(sources, member.Peer)
	}
	r.relayedPrograms = append(r.relayedPrograms, program)
	env.Host.FetchRelayedBlob(program, append(sources, *origin), func(error) {
		r.relayedPrograms = slices.DeleteFunc(r.relayedPrograms, func(other model.BlobRef) bool { return other == program })
	})
}

func (r *Register) handleRelayRequest(request *wire.RelayRequest) {
	if origin := r.env.View.FindPresentMember(request.Origin); origin != nil && r.env.Host.HasDiskSpace() {
		r.RelayProgram(request.Program, &origin.Peer)
	}
}
