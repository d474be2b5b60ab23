package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestHintIsReadWithoutABarrierAndOtherReadersStillWaitForOne(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.formMesh(30)
		s.runFor(5 * time.Second)
		p, startTime := s.drawProcess(isAnyProcess), s.now
		var durations [2]time.Duration
		p.scheduleCallback(time.Microsecond, func() {
			for index, read := range []func(string, time.Duration, func(model.Answer)) func(){p.core.ReadHint, p.core.Read} {
				read("absent", 0, func(answer model.Answer) {
					if durations[index] = s.now - startTime; answer.State != model.StateNotFound {
						t.Errorf("reader %d has the answer %+v; expected not found", index, answer)
					}
				})
			}
		})
		s.runFor(2 * time.Second)
		if hint, ordinary := durations[0], durations[1]; hint == 0 || 3*hint > ordinary {
			t.Errorf("the hint took %v and the ordinary read %v; expected at most a third", hint, ordinary)
		}
	})
}
