package membership

import "cepheid.example/ceres/internal/protocol/model"

// catalogAdapter implements catalog.Leadership.
type catalogAdapter struct{ *Membership }

func (a catalogAdapter) FindLeader() *model.Peer {
	switch {
	case a.leader.isLeading:
		return &a.env.Self.Peer
	case a.leader.knownLeader != nil:
		return &a.leader.knownLeader.Peer
	}
	return nil
}

func (a catalogAdapter) OnCatalogQueued() {
	if a.leader.isLeading {
		a.leader.shortenHeartbeatForJoins()
	}
}
