package sim

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// radioTailTime is how long a radio is assumed to stay awake after a datagram.
const radioTailTime = 200 * time.Millisecond

// linkMeter counts what passes the link of one slot.
type linkMeter struct {
	sent, received Traffic // in datagrams
	sentByType     map[reflect.Type]*Traffic
	wakeUpCount    int
	awakeTime      time.Duration
	awakeUntil     time.Duration
}

func (m *linkMeter) recordSent(now time.Duration, messageType reflect.Type, size int) {
	if m != nil {
		m.recordDatagrams(now, &m.sent, size)
		countTraffic(m.sentByType, messageType, size)
	}
}

func (m *linkMeter) recordReceived(now time.Duration, size int) {
	if m != nil {
		m.recordDatagrams(now, &m.received, size)
	}
}

func (m *linkMeter) recordDatagrams(now time.Duration, traffic *Traffic, size int) {
	traffic.merge(Traffic{int64((size + fullDatagramSize - 1) / fullDatagramSize), int64(size)})
	if now >= m.awakeUntil {
		m.wakeUpCount++
	}
	m.awakeTime += now + radioTailTime - max(now, m.awakeUntil)
	m.awakeUntil = now + radioTailTime
}

// measureDevices calls run, and notes the load on the members that ran throughout, and the views of that period.
func (s *simulation) measureDevices(run func()) {
	startTime, firstEpoch := s.now, s.latestView.Epoch
	var processes []*process
	for _, d := range s.listDevices() {
		if d.process != nil && d.process.isMember() {
			d.slot.meter, processes = &linkMeter{sentByType: map[reflect.Type]*Traffic{}}, append(processes, d.process)
		}
	}
	// A failure unwinds run, and its report needs the notes most.
	defer func() {
		seconds := (s.now - startTime).Seconds()
		getMeter := func(p *process) *linkMeter { return p.device.slot.meter }
		busiest := getMeter(slices.MaxFunc(processes, func(a, b *process) int { return cmp.Compare(getMeter(a).sent.ByteCount, getMeter(b).sent.ByteCount) }))
		processes = slices.DeleteFunc(processes, func(p *process) bool { return p.isStopped })
		getMedian := func(getValue func(*linkMeter) float64) float64 {
			values := make([]float64, len(processes))
			for index, p := range processes {
				values[index] = getValue(getMeter(p)) / seconds
			}
			slices.Sort(values)
			return values[len(values)/2]
		}
		s.addNote("median device: sends %.0f B/s in %.1f datagrams/s, receives %.0f B/s in %.1f datagrams/s, %.0f wake-ups a minute, radio awake %.0f%%",
			getMedian(func(m *linkMeter) float64 { return float64(m.sent.ByteCount) }), getMedian(func(m *linkMeter) float64 { return float64(m.sent.MessageCount) }),
			getMedian(func(m *linkMeter) float64 { return float64(m.received.ByteCount) }), getMedian(func(m *linkMeter) float64 { return float64(m.received.MessageCount) }),
			getMedian(func(m *linkMeter) float64 { return 60 * float64(m.wakeUpCount) }), min(100, getMedian(func(m *linkMeter) float64 { return 100 * m.awakeTime.Seconds() })))
		trafficByType := map[reflect.Type]Traffic{}
		for messageType, traffic := range busiest.sentByType {
			trafficByType[messageType] = *traffic
		}
		var largest []string
		for _, messageType := range sortByByteCount(trafficByType)[:min(3, len(trafficByType))] {
			largest = append(largest, fmt.Sprintf("%s %.2f", messageType.Elem().Name(), 8e-6*float64(trafficByType[messageType].ByteCount)/seconds))
		}
		s.addNote("busiest device: sends %.2f Mbit/s in %.0f datagrams/s (%s), receives %.2f Mbit/s", 8e-6*float64(busiest.sent.ByteCount)/seconds,
			float64(busiest.sent.MessageCount)/seconds, strings.Join(largest, ", "), 8e-6*float64(busiest.received.ByteCount)/seconds)
		s.noteViews(processes, firstEpoch, seconds)
	}()
	run()
}

// noteViews describes the decisions since firstEpoch, as the most advanced of processes has stored them.
func (s *simulation) noteViews(processes []*process, firstEpoch model.Epoch, seconds float64) {
	store := ledger.New(slices.MaxFunc(processes, func(a, b *process) int { return cmp.Compare(a.lastEpoch, b.lastEpoch) }))
	viewCount, totalSize := int(s.latestView.Epoch-firstEpoch), 0
	for epoch := firstEpoch; epoch < s.latestView.Epoch; epoch++ {
		if decision := store.GetDecision(epoch); decision != nil {
			totalSize += len(wire.DecisionFormat.Append(nil, decision))
		}
	}
	s.addNote("views: %.1f a minute, %d B per decision; the latest has %d present members of %d running devices, and a snapshot of %d B",
		60*float64(viewCount)/seconds, totalSize/max(1, viewCount), s.latestView.PresentCount, len(s.listReachableProcesses()),
		len(wire.SnapshotFormat.Append(nil, s.latestView.MakeSnapshot())))
}
