package shared

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

const testName = "floods"

func newMesh() *sheettest.SharedMesh { return &sheettest.SharedMesh{Mesh: sheettest.NewMesh()} }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sendChange publishes content, or unpublishes testName if that is empty.
func sendChange(t *testing.T, s *Service, content, requestID string) error {
	t.Helper()
	if content == "" {
		return s.Unpublish(t.Context(), testName, requestID)
	}
	_, err := s.Publish(t.Context(), Publication{Name: testName, Content: []byte(content), RequestID: requestID})
	return err
}

func publishVersions(t *testing.T, s *Service, contents ...string) {
	t.Helper()
	for _, content := range contents {
		requireNoError(t, sendChange(t, s, content, ""))
	}
}

func requireContent(t *testing.T, expected string, services ...*Service) {
	t.Helper()
	for index, s := range services {
		file, err := s.findFile(t.Context(), testName)
		if err != nil || file.Content != model.MakeBlobRef([]byte(expected)) {
			t.Fatalf("service %d reads version %d, error %v; expected the content %q", index, file.Version, err, expected)
		}
	}
}

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	for _, content := range []string{"new", "initial", ""} {
		// The mesh stops answering at each point of the first attempt in turn.
		for answerCount, isComplete := int64(0), false; !isComplete; answerCount++ {
			mesh := newMesh()
			s := NewService(mesh)
			publishVersions(t, s, "new", "", "initial")
			var callCount atomic.Int64
			mesh.Intercept = func() bool { return callCount.Add(1) <= answerCount }
			isComplete = sendChange(t, s, content, "request") == nil
			mesh.Intercept = nil
			observed, err := s.readLatestVersion(t.Context(), testName)
			requireNoError(t, err)
			publishVersions(t, s, "later")
			requireNoError(t, sendChange(t, NewService(mesh), content, "request"))
			if isComplete || observed.Version > 3 {
				requireContent(t, "later", s)
			} else if content == "new" {
				requireContent(t, content, s)
			}
		}
	}
}

func TestRecoveryHidesNoVersion(t *testing.T) {
	t.Run("severe step", func(t *testing.T) { checkRecoveryHidesNoVersion(t, model.Policy{AbandonedBefore: 9}) })
	t.Run("mild step", func(t *testing.T) { checkRecoveryHidesNoVersion(t, model.Policy{TrustedBefore: 9}) })
}

func checkRecoveryHidesNoVersion(t *testing.T, policy model.Policy) {
	const versionCount = 7
	for lostMask := range 1 << (versionCount - 1) {
		mesh := newMesh()
		var readers []*Service
		for version := 1; version <= versionCount; version++ {
			readers = append(readers, NewService(mesh))
			publishVersions(t, readers[version-1], strconv.Itoa(version))
		}
		for index := range versionCount {
			if lostMask&(1<<index) != 0 {
				mesh.DeleteJob(formatVersionLog(testName) + strconv.Itoa(index+1))
			}
		}
		mesh.Policy = policy
		requireContent(t, strconv.Itoa(versionCount), NewService(mesh))
		publishVersions(t, NewService(mesh), "new")
		requireContent(t, "new", append(readers, NewService(mesh))...)
		mesh.Policy.Forks = []model.ForkRecord{{ID: 1, Epoch: 12}}
		requireContent(t, "new", readers...)
	}
}

func TestLosingSideOfForkReplacesNoVersionOfWinner(t *testing.T) {
	for _, test := range []struct {
		beforeMerge, duringMerge []string
		expected                 string
	}{{nil, nil, "loser 3"}, {[]string{"winner"}, nil, "winner"}, {nil, []string{"merged"}, "merged"}} {
		mesh, loserMesh := forkMesh(t, test.beforeMerge, []string{"loser 1", "loser 2", "loser 3"})
		winner, loser := NewService(mesh), NewService(loserMesh)
		publishVersions(t, winner, test.duringMerge...)
		entries, err := loser.readEntries(t.Context(), formatVersionLog(testName), 0, 4)
		requireNoError(t, err)
		for _, merged := range entries {
			_, err := winner.writeEntry(t.Context(), formatVersionLog(testName), merged.index, "", merged.values...)
			requireNoError(t, err)
		}
		requireContent(t, test.expected, winner, NewService(mesh))
		for _, content := range []string{"loser 3", "after"} {
			publishVersions(t, winner, content)
			requireContent(t, content, winner, NewService(mesh))
		}
	}
}

func TestGuestsLeaveNamesToOwners(t *testing.T) {
	s := NewService(newMesh())
	for index := 1; index < maxGuestNameCount; index++ {
		_, err := s.writeEntry(t.Context(), nameLog, index, "", fmt.Sprint("name-", index))
		requireNoError(t, err)
	}
	for _, test := range []struct {
		name      string
		isByGuest bool
		expected  error
	}{{"last", true, nil}, {"further", true, client.CodeForbidden}, {"further", false, nil}, {"further", true, nil}} {
		if _, err := s.Publish(t.Context(), Publication{Name: test.name, Content: []byte("x"), IsByGuest: test.isByGuest}); !errors.Is(err, test.expected) {
			t.Errorf("Publish of %+v returned %v", test, err)
		}
	}
}

// abandonVersions returns a mesh that has lost versions 2 to 4 in a severe recovery step, and the values of version 4.
func abandonVersions(t *testing.T) (*sheettest.SharedMesh, []string) {
	t.Helper()
	mesh, prefix := newMesh(), formatVersionLog(testName)
	s := NewService(mesh)
	publishVersions(t, s, "old 1", "old 2", "old 3", "old 4")
	abandoned, err := s.readEntry(t.Context(), prefix, 4)
	requireNoError(t, err)
	for index := 2; index <= 4; index++ {
		mesh.DeleteJob(prefix + strconv.Itoa(index))
	}
	mesh.Policy.AbandonedBefore = 9
	requireContent(t, "old 1", s)
	return mesh, abandoned.values
}

func restoreFourthVersion(t *testing.T, s *Service, values []string) {
	t.Helper()
	_, err := s.writeEntry(t.Context(), formatVersionLog(testName), 4, "", values...)
	requireNoError(t, err)
}

func TestAbandonedVersionAfterGapReplacesNoPublication(t *testing.T) {
	contents := []string{"new 2", "new 3", "new 4"}
	for _, contentAfterReturn := range contents {
		mesh, abandoned := abandonVersions(t)
		s := NewService(mesh)
		for _, content := range contents {
			if content == contentAfterReturn {
				restoreFourthVersion(t, s, abandoned)
			}
			publishVersions(t, s, content)
			requireContent(t, content, s, NewService(mesh))
		}
	}
}

func TestAbandonedVersionOfEarlierReleaseReplacesNoPublication(t *testing.T) {
	mesh, abandoned := abandonVersions(t)
	s := NewService(mesh)
	publishVersions(t, s, "new 2", "new 3")
	restoreFourthVersion(t, s, abandoned[:parentField])
	requireNoError(t, checkLookupIsRefused(t, mesh))
	publishVersions(t, s, "new 3")
	requireContent(t, "new 3", s, NewService(mesh))
}

func TestSecondRecoverySkipsAbandonedVersionAfterGap(t *testing.T) {
	mesh, abandoned := abandonVersions(t)
	s := NewService(mesh)
	publishVersions(t, s, "new 2")
	restoreFourthVersion(t, s, abandoned)
	mesh.Policy.AbandonedBefore++
	requireContent(t, "new 2", s)
	publishVersions(t, s, "new 3")
	requireContent(t, "new 3", s, NewService(mesh))
}

func TestAbandonedVersionAtALostIndexHidesNoLaterPublication(t *testing.T) {
	mesh, abandoned := abandonVersions(t)
	publishVersions(t, NewService(mesh), "new 2", "new 3", "new 4", "new 5")
	for index := 2; index <= 4; index++ {
		mesh.DeleteJob(formatVersionLog(testName) + strconv.Itoa(index))
	}
	mesh.Policy.AbandonedBefore++
	restoreFourthVersion(t, NewService(mesh), abandoned)
	requireNoError(t, checkLookupIsRefused(t, mesh))
}

func TestReturnedVersionAfterTheMildStepReplacesNoPublication(t *testing.T) {
	restored, current := forkMesh(t, nil, []string{"old 2", "old 3"})
	restored.Policy = model.Policy{TrustedBefore: 9}
	s := NewService(restored)
	publishVersions(t, s, "new")
	copyJobs(t, current, restored)
	requireContent(t, "new", s, NewService(restored))
}

func TestKnownBugEarlierReleaseCannotPublishAfterARecovery(t *testing.T) {
	mesh := newMesh()
	mesh.Policy.TrustedBefore = 9
	s := NewService(mesh)
	publishVersions(t, s, "first")
	content := model.MakeBlobRef([]byte("second"))
	_, err := s.writeEntry(t.Context(), formatVersionLog(testName), 2, "", string(ClassifyContent(nil)), content.Digest.String(), fmt.Sprint(content.Size))
	requireNoError(t, err)
	_, err = s.findFile(t.Context(), testName)
	knownbug.Expect(t, err)
}
