package transport

import (
	"time"

	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

// isRouted reports whether neither end of s, which may be nil, is known to be an attached device; see Config.IsAttached.
func (t *Transport) isRouted(s *session) bool {
	return !t.isAttached && (s == nil || !s.device.isAttached)
}

// selectPath returns the router's choice for a message to a peer, whose session s may be nil.
func (t *Transport) selectPath(to *model.Peer, s *session, now time.Duration) routing.Choice {
	if !t.isRouted(s) {
		return routing.Choice{}
	}
	return t.router.SelectPath(to, now)
}
