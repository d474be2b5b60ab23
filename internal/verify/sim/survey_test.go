package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestSurveyReportsADeadMemberAlthoughTheViewChanges(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.EvictionTimeout = 2, 10*time.Second
		s.formMesh(7)
		s.runFor(10 * time.Second)
		followers := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.process.core.GetStatus().IsLeader })
		p, dead, epoch := followers[0].process, followers[1], s.latestView.Epoch
		s.crashDevice(dead)
		s.restartDevice(followers[2])
		var survey membership.Survey
		s.callCore(p, func(done func()) { p.core.SurveyMembers(func(result membership.Survey) { survey = result; done() }) })
		if survey.Epoch == epoch {
			s.fail("set-up", "no view was decided during the survey")
		}
		if !survey.HasQuorum || !slices.EqualFunc(survey.Silent, []*device{dead}, func(member *model.Member, d *device) bool { return member.Device == d.id }) {
			t.Errorf("HasQuorum is %t, and %d members are silent; expected true, and only %s", survey.HasQuorum, len(survey.Silent), dead.name)
		}
	})
}
