package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// photoProgram has the size and the run times of triage.
var photoProgram = model.BlobRef{Digest: model.Digest{3}, Size: 170_000}

const (
	minPhotoRunTime, maxPhotoRunTime = 300 * time.Millisecond, 800 * time.Millisecond
	minPhotoSize, maxPhotoSize       = 1 << 20, 8_000_000
	photoShare                       = 0.1
	// mixedDayPiSpeed is the speed score of a device that needs 1 to 2.7 s for a photo.
	mixedDayPiSpeed = 150
)

// mixedDayFigures counts the jobs of runMixedDay. A miss is a refusal, or a job without an outcome.
type mixedDayFigures struct {
	jobCount, missCount int
	// blobBitsPerSecond is the mean load that blobs put on one backhaul.
	blobBitsPerSecond float64
}

// runMixedDay offers small jobs and photos on shared backhauls, under field churn, from clients that do not retry.
func runMixedDay(s *simulation) {
	figures := s.measureMixedDay()
	s.addNote("%d of %d jobs missed", figures.missCount, figures.jobCount)
	s.finishBackhaulScenario()
}

func (s *simulation) measureMixedDay() (figures mixedDayFigures) {
	s.useBackhauls()
	// Of 11 devices, 5 are laptops, 5 are Pis, and one runs no jobs. 11 is prime, so every site has each kind.
	s.executor.speeds = []uint32{0}
	for range 5 {
		s.executor.speeds = append(s.executor.speeds, model.ReferenceSpeed, mixedDayPiSpeed)
	}
	s.formMesh(s.options.DeviceCount)
	duration, small := s.options.Duration, s.getHeadlineLoad()
	small.rate, small.maxAttemptCount = (1-photoShare)*s.options.JobRate, 1
	var photoLatencies []time.Duration
	s.startChurn(duration, 0.5)
	s.startLoad(small, duration)
	s.startLoad(loadProfile{
		rate: photoShare * s.options.JobRate, program: photoProgram, minInputSize: minPhotoSize, maxInputSize: maxPhotoSize, readerProbability: 1, maxAttemptCount: 1,
		onCommitted: func(c *client, _ *model.Outcome) { photoLatencies = append(photoLatencies, s.now-c.startTime) },
	}, duration)
	s.measureBackhauls("mixed day", func() { s.runFor(duration) })
	figures.blobBitsPerSecond = 8 * float64(s.backhaulBlobBytes) / duration.Seconds() / float64(s.link.siteCount)
	s.runFor(2 * clientTimeout)
	s.addNote("photos: %s", formatPercentiles(photoLatencies))
	for _, measured := range s.statistics.samples {
		figures.jobCount++
		if measured.isRefused || measured.latency == never {
			figures.missCount++
		}
	}
	return figures
}
