package congestion

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// The first surveyorCount members of a site measure its link, and the others follow their majority.
	surveyorCount = 3
	// A survey sends smallProbeCount probes, and then up to largeProbeCount large ones, surveyStep apart.
	smallProbeCount, largeProbeCount = 8, 3
	surveyStep                       = 200 * time.Millisecond
	// replyTimeout follows the last small probe, and each large one.
	replyTimeout = 1500 * time.Millisecond
	// surveyInterval is shortened to retryInterval after an undecided survey, or one that would change the flag.
	surveyInterval, retryInterval = time.Minute, time.Second
	// transferTimeLifetime is the time between two measurements with large probes.
	transferTimeLifetime = 5 * time.Minute

	// A site is distant above twice the other sites' round trip plus distanceMargin.
	distanceMargin = 200 * time.Millisecond
	// It is slow above twice their transfer time plus transferMargin. With fast others, that is below about 2 Mbit/s.
	transferMargin = 100 * time.Millisecond
	// So many surveys in a row set the flag, at first and once one has passed. A passing queue must not move shards.
	firstFailureCount, laterFailureCount = 2, 10
	// remoteHoldTime follows the last survey above half of a margin.
	remoteHoldTime = 10 * time.Minute
)

// linkQuality describes a site's link to the others. A value of 0 is unknown.
type linkQuality struct {
	roundTrip time.Duration
	// transferTime is what a large probe and its reply take longer than small ones.
	transferTime time.Duration
}

// exceeds reports whether q is worse than usual by more than the margins, divided by divisor.
func (q linkQuality) exceeds(usual linkQuality, divisor time.Duration) bool {
	return q.roundTrip > 2*usual.roundTrip+distanceMargin/divisor ||
		usual.transferTime != 0 && q.transferTime > 2*usual.transferTime+transferMargin/divisor
}

// remotenessDetector sets Member.IsRemote of this device, which affects only speed. Sites are compared with each
// other, so none is remote among equals. Neither is one with half of the members.
type remotenessDetector struct {
	env       *machine.Env
	setRemote func(bool)

	quality            linkQuality
	transferMeasuredAt time.Duration
	// isDecided means that a survey has confirmed or changed the flag since this device became a surveyor.
	isDecided     bool
	surveyedCount int // of present members, at the start of the latest survey
	failureCount  int
	remoteUntil   time.Duration

	timer  machine.Timer // runs on a surveyor
	survey survey
}

type survey struct {
	// pending holds the unanswered probes by ID.
	pending map[uint64]sentProbe
	// replies are those to small probes.
	replies       []probeReply
	largeCount    int
	transferTimes []time.Duration
}

type sentProbe struct {
	to     *model.Member
	sentAt time.Duration
	// smallRoundTrip, unless 0, makes it a large probe.
	smallRoundTrip time.Duration
}

type probeReply struct {
	from      *model.Member
	roundTrip time.Duration
	quality   linkQuality // of the peer
}

func listSurveyors(site *placement.Site) []*model.Member {
	return site.Members[:min(surveyorCount, len(site.Members))]
}

// findMinorSite returns the site of this device, or nil if that has no member or half of all.
func (d *remotenessDetector) findMinorSite() *placement.Site {
	if site := d.env.View.FindSite(d.env.Self.GetSiteID()); site != nil && 2*len(site.Members) < d.env.View.PresentCount {
		return site
	}
	return nil
}

func (d *remotenessDetector) onViewInstalled() {
	var surveyors []*model.Member
	if site := d.findMinorSite(); site != nil {
		surveyors = listSurveyors(site)
	}
	switch {
	case !d.env.IsMember || model.FindMember(surveyors, d.env.Self.Device) == nil:
		d.timer.Stop()
		d.isDecided, d.failureCount, d.survey = false, 0, survey{}
	case !d.timer.IsRunning(), d.isDecided && !d.env.Self.IsRemote && 4*d.env.View.PresentCount > 5*d.surveyedCount:
		d.isDecided, d.survey = false, survey{} // A mesh that has grown may have other proportions.
		d.env.StartTimer(&d.timer, d.env.DrawDuration(retryInterval), d.startSurvey)
	}
	// The members of a site that has been cut off return as they were.
	if !d.isDecided && d.env.View.FindSite(d.env.Self.GetSiteID()) != nil {
		remoteCount := len(slices.DeleteFunc(slices.Clone(surveyors), func(member *model.Member) bool { return !member.IsRemote }))
		d.remoteUntil = d.env.Now() + remoteHoldTime
		d.setRemote(2*remoteCount > len(surveyors))
	}
}

// startSurvey draws the other sites at equal distances in a list of their members, so that the sample has their proportions.
func (d *remotenessDetector) startSurvey() {
	view, own := d.env.View, d.findMinorSite()
	if own == nil {
		return
	}
	var targets []*model.Member
	otherCount, position := view.PresentCount-len(own.Members), 0
	offset := d.env.Random.IntN(otherCount)
	for _, site := range view.ListSites() {
		if site.ID != own.ID {
			position += smallProbeCount * len(site.Members)
		}
		for surveyors := listSurveyors(&site); offset+len(targets)*otherCount < position; {
			targets = append(targets, surveyors[d.env.Random.IntN(len(surveyors))])
		}
	}
	d.survey, d.surveyedCount = survey{pending: map[uint64]sentProbe{}}, view.PresentCount
	d.sendSmallProbes(targets)
}

func (d *remotenessDetector) sendSmallProbes(targets []*model.Member) {
	d.sendProbe(targets[0], 0)
	if len(targets) > 1 {
		d.env.StartTimer(&d.timer, surveyStep, func() { d.sendSmallProbes(targets[1:]) })
	} else {
		d.env.StartTimer(&d.timer, replyTimeout, d.continueSurvey)
	}
}

func (d *remotenessDetector) sendProbe(to *model.Member, smallRoundTrip time.Duration) {
	id := d.env.AllocateID()
	d.survey.pending[id] = sentProbe{to, d.env.Now(), smallRoundTrip}
	d.env.Send(&to.Peer, &wire.LinkProbe{ID: id, IsLarge: smallRoundTrip != 0})
}

func (d *remotenessDetector) handleProbe(from *model.Peer, message *wire.LinkProbe) {
	if !message.IsReply {
		reply := &wire.LinkProbe{ID: message.ID, IsLarge: message.IsLarge, IsReply: true, RoundTripMicros: 1, TransferMicros: 1}
		if d.findMinorSite() != nil {
			reply.RoundTripMicros, reply.TransferMicros = uint32(d.quality.roundTrip.Microseconds()), uint32(d.quality.transferTime.Microseconds())
		}
		d.env.Send(from, reply)
		return
	}
	sent, isPending := d.survey.pending[message.ID]
	if !isPending {
		return
	}
	delete(d.survey.pending, message.ID)
	if roundTrip := d.env.Now() - sent.sentAt; sent.smallRoundTrip != 0 {
		d.survey.transferTimes = append(d.survey.transferTimes, max(time.Microsecond, roundTrip-sent.smallRoundTrip))
	} else {
		quality := linkQuality{time.Duration(message.RoundTripMicros) * time.Microsecond, time.Duration(message.TransferMicros) * time.Microsecond}
		d.survey.replies = append(d.survey.replies, probeReply{sent.to, max(time.Microsecond, roundTrip), quality})
	}
	if sent.smallRoundTrip != 0 || len(d.survey.replies) == smallProbeCount {
		d.continueSurvey()
	}
}

// continueSurvey follows the small probes, and each large one. The nearest peers get those, until one passes quickly.
func (d *remotenessDetector) continueSurvey() {
	s, now := &d.survey, d.env.Now()
	clear(s.pending) // A later reply would continue the survey a second time.
	if 2*len(s.replies) <= smallProbeCount {
		d.env.StartTimer(&d.timer, surveyInterval/4, d.startSurvey)
		return
	}
	slices.SortStableFunc(s.replies, func(left, right probeReply) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	// The lowest sample may be that of a second subnet in the same camp.
	d.quality.roundTrip = s.replies[1].roundTrip
	usual := linkQuality{
		s.computeMedian(func(q linkQuality) time.Duration { return q.roundTrip }),
		s.computeMedian(func(q linkQuality) time.Duration { return q.transferTime }),
	}
	if len(s.transferTimes) > 0 {
		d.quality.transferTime, d.transferMeasuredAt = slices.Min(s.transferTimes), now
	} else if s.largeCount == largeProbeCount {
		d.quality.transferTime, d.transferMeasuredAt = replyTimeout, now
	}
	isDistant := linkQuality{roundTrip: d.quality.roundTrip}.exceeds(usual, 1)
	isDue := d.quality.transferTime == 0 || d.failureCount > 0 || now-d.transferMeasuredAt > transferTimeLifetime
	if s.largeCount > 0 {
		isDue = len(s.transferTimes) == 0 || d.quality.transferTime > transferMargin/2
	}
	if isDue && !isDistant && s.largeCount < largeProbeCount && !d.env.IsCongested() {
		d.sendProbe(s.replies[s.largeCount].from, s.replies[s.largeCount].roundTrip)
		s.largeCount++
		d.env.StartTimer(&d.timer, replyTimeout, d.continueSurvey)
		return
	}
	interval := surveyInterval
	if !d.decide(usual, isDistant) {
		interval = retryInterval
	}
	d.env.StartTimer(&d.timer, interval, d.startSurvey)
}

// computeMedian returns that of the peers' values, or 0 unless half are known.
func (s *survey) computeMedian(getValue func(linkQuality) time.Duration) time.Duration {
	var values []time.Duration
	for _, reply := range s.replies {
		if value := getValue(reply.quality); value != 0 {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	if 2*len(values) < len(s.replies) {
		return 0
	}
	return values[len(values)/2]
}

// decide reports whether the survey was conclusive.
func (d *remotenessDetector) decide(usual linkQuality, isDistant bool) bool {
	env := d.env
	isMarginal := d.quality.exceeds(usual, 2)
	switch {
	case usual.roundTrip == 0 && isMarginal:
		return false // The others have only just started.
	case env.Self.IsRemote:
		if isMarginal {
			d.remoteUntil = env.Now() + remoteHoldTime
		}
		d.setRemote(env.Now() < d.remoteUntil)
	case d.quality.exceeds(usual, 1):
		d.failureCount++
		// Under a limit, queues are expected, and the transfers that follow would do harm.
		if d.failureCount < firstFailureCount || d.failureCount < laterFailureCount && (d.isDecided || env.IsCongested()) {
			return false
		}
		d.remoteUntil = env.Now() + remoteHoldTime
		env.Logger.Info("this site is remote", "is_distant", isDistant, "round_trip", d.quality.roundTrip, "usual_round_trip", usual.roundTrip,
			"transfer_time", d.quality.transferTime, "usual_transfer_time", usual.transferTime)
		d.setRemote(true)
	case usual.transferTime == 0 && d.quality.transferTime > transferMargin && usual.roundTrip < distanceMargin:
		return false // Distant sites send no large probes, and the others soon will.
	}
	d.isDecided, d.failureCount = true, 0
	return true
}
