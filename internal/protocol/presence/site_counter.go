package presence

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxSiteRequests allows for a poller and a standby in each site, in two epochs.
const maxSiteRequests = 4 * maxSiteCount

type siteRequest struct {
	*wire.SitePoll
	from *model.Peer
}

// localPoll counts the members of this device's site for the requests that arrived before it started.
type localPoll struct {
	sample
	expectedCount int
	isSampled     bool
	requests      []siteRequest
}

// siteCounter answers the pollers of all sites with shared polls, so a member's load does not grow with their number.
type siteCounter struct {
	*Presence
	requests      []siteRequest // the latest of each poller and epoch
	polls         []*localPoll  // unfinished, oldest first
	lastStartedAt time.Duration
	startTimer    machine.Timer
	// latency estimates the time from the start of a poll to three quarters of its expected replies.
	latency machine.Estimator
}

func (c *siteCounter) addRequest(added siteRequest) {
	if mutation.IsRemoved(mutation.SiteCountStartsAfterPoll) && len(c.polls) > 0 {
		c.polls[len(c.polls)-1].requests = append(c.polls[len(c.polls)-1].requests, added)
	}
	index := slices.IndexFunc(c.requests, func(other siteRequest) bool {
		return other.from.IsSameProcess(added.from) && other.Epoch == added.Epoch
	})
	switch {
	case index >= 0 && c.requests[index].ID < added.ID:
		c.requests[index] = added
	case index < 0 && len(c.requests) < maxSiteRequests:
		c.requests = append(c.requests, added)
	}
	c.schedulePolls()
}

// isViewInstalled is false for a request that must wait for its view.
func (c *siteCounter) isViewInstalled(waiting siteRequest) bool {
	return waiting.Epoch <= c.env.View.Epoch
}

func (c *siteCounter) schedulePolls() {
	if slices.ContainsFunc(c.requests, c.isViewInstalled) {
		c.env.AdvanceTimer(&c.startTimer, max(0, c.lastStartedAt+c.getInterval()-c.env.Now()), c.startPolls)
	}
}

// getInterval grows with the queueing delay of the polls. At a low job rate they are most of a member's messages.
func (c *siteCounter) getInterval() time.Duration {
	queueDelay := c.latency.GetMean() - c.latency.GetMinimum()
	return max(c.env.Tuning.LocalPollInterval, min(2*queueDelay, c.env.Tuning.HeartbeatInterval/4))
}

func (c *siteCounter) startPolls() {
	c.lastStartedAt = c.env.Now()
	if c.previousView != nil {
		c.startPoll(c.previousView)
	}
	c.startPoll(c.env.View)
	c.requests = slices.DeleteFunc(c.requests, c.isViewInstalled)
}

// startPoll starts one exact count for the requests of view, and one sample of each requested size.
func (c *siteCounter) startPoll(view *placement.View) {
	var polls []*localPoll
	for _, waiting := range c.requests {
		if waiting.Epoch != view.Epoch {
			continue
		}
		index := slices.IndexFunc(polls, func(other *localPoll) bool {
			return other.isSampled == waiting.IsSampled && (!other.isSampled || other.expectedCount == int(waiting.ExpectedCount))
		})
		if index < 0 {
			index, polls = len(polls), append(polls, &localPoll{isSampled: waiting.IsSampled})
		}
		shared := polls[index]
		shared.requests, shared.expectedCount = append(shared.requests, waiting), max(shared.expectedCount, int(waiting.ExpectedCount))
	}
	site := view.FindSiteOfDevice(c.env.Self.Device)
	if site == nil {
		return
	}
	for _, started := range polls {
		size := addSpares(started.expectedCount)
		if started.isSampled {
			size = started.expectedCount
		}
		started.sample = c.makeSample(view)
		started.awaited = c.drawMembers(slices.Clone(site.Members), min(len(site.Members), size))
		c.polls = append(c.polls[max(0, len(c.polls)+1-maxPolls):], started)
		c.sendPoll(&started.sample)
	}
}

func (c *siteCounter) handleReply(from *model.Peer, reply *wire.PresenceReply, hasCatalogChange bool) {
	index := slices.IndexFunc(c.polls, func(other *localPoll) bool { return other.id == reply.ID })
	if index < 0 || !c.polls[index].addReply(from, hasCatalogChange) {
		return
	}
	answered := c.polls[index]
	if answered.replyCount == (3*answered.expectedCount+3)/4 {
		c.latency.AddSample(c.env.Now() - answered.startedAt)
	}
	if answered.replyCount < answered.expectedCount {
		c.env.AdvanceTimer(&answered.timer, c.latency.GetTimeout(), func() {
			c.sendCounts(answered)
			if answered.isSampled {
				answered.requests = nil // A poller uses only the first count of a sample.
			}
		})
		return
	}
	answered.timer.Stop()
	c.polls = slices.Delete(c.polls, index, index+1)
	c.sendCounts(answered)
}

func (c *siteCounter) sendCounts(answered *localPoll) {
	for _, waiting := range answered.requests {
		c.env.Send(waiting.from, &wire.SiteCount{ID: waiting.ID, Count: uint16(answered.replyCount), HasCatalogChange: answered.hasCatalogChange})
	}
}
