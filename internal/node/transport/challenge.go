package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

const challengeLifetime = 10 * time.Second

// challenge is its issue time, the ID of a pending handshake (or zero), and a
// MAC of both under a key of this process. The issuer needs no state to verify it.
type challenge [challengeSize]byte

func (c *challenge) isZero() bool { return *c == challenge{} }

func (c *challenge) getIssueTime() time.Duration { return time.Duration(binary.BigEndian.Uint64(c[:])) }

func (c *challenge) getHandshakeID() uint64 { return binary.BigEndian.Uint64(c[8:]) }

func (t *Transport) issueChallenge(handshakeID uint64, now time.Duration) challenge {
	fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(now)), handshakeID)
	mac := hmac.New(sha256.New, t.challengeKey[:])
	mac.Write(fields)
	return challenge(mac.Sum(fields))
}

// isChallengeValid also refuses a challenge older than a dropped session's last
// datagram: its proof could be a replay that rewinds that session.
func (t *Transport) isChallengeValid(c *challenge, now time.Duration) bool {
	issuedAt := c.getIssueTime()
	expected := t.issueChallenge(c.getHandshakeID(), issuedAt)
	return hmac.Equal(c[:], expected[:]) && now-issuedAt < challengeLifetime && issuedAt > t.challengeFloor
}
