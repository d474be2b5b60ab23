package shared

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// copyJobs submits the jobs of source whose IDs are free in destination, as a merge does.
func copyJobs(t *testing.T, source, destination *sheettest.SharedMesh) {
	t.Helper()
	page, err := source.ListPage(t.Context(), model.ListFilter{}, model.JobKey{})
	requireNoError(t, err)
	for _, job := range page.Jobs {
		_, err := NewService(destination).submitCopy(t.Context(), node.Submission{ID: job.ID, Parameters: job.Spec.Parameters.Decode()}, job.Outcome.Output)
		requireNoError(t, err)
	}
}

// forkMesh returns two sides that have published their contents after "common". The winner has recorded the fork.
func forkMesh(t *testing.T, winnerContents, loserContents []string) (winner, loser *sheettest.SharedMesh) {
	t.Helper()
	winner, loser = newMesh(), newMesh()
	publishVersions(t, NewService(winner), "common")
	copyJobs(t, winner, loser)
	publishVersions(t, NewService(winner), winnerContents...)
	publishVersions(t, NewService(loser), loserContents...)
	winner.Policy.Forks = []model.ForkRecord{{ID: 1, Epoch: 12}}
	return winner, loser
}

func checkLookupIsRefused(t *testing.T, mesh *sheettest.SharedMesh) error {
	t.Helper()
	if file, err := NewService(mesh).findFile(t.Context(), testName); !errors.Is(err, node.ErrOutputUnavailable) {
		return errors.Join(fmt.Errorf("the lookup returned version %d; expected a conflict", file.Version), err)
	}
	return nil
}

func TestUnorderedPublicationsNeedAnotherOne(t *testing.T) {
	for _, test := range [][2]string{{"a", "b"}, {"common", "b"}, {"a", "common"}, {"a", "a,b"}, {"a,b,c", "d"}, {"a", "b,c,d"}, {"", "b"}, {"a", ""}} {
		for _, decision := range []string{"a", "b", ""} {
			t.Run(fmt.Sprint(test, decision), func(t *testing.T) {
				winner, loser := forkMesh(t, strings.Split(test[0], ","), strings.Split(test[1], ","))
				copyJobs(t, loser, winner)
				requireNoError(t, checkLookupIsRefused(t, winner))
				if _, err := NewService(winner).List(t.Context()); !errors.Is(err, node.ErrOutputUnavailable) {
					t.Errorf("List returned %v; expected a conflict", err)
				}
				requireNoError(t, sendChange(t, NewService(winner), decision, "request"))
				files, err := NewService(winner).List(t.Context())
				requireNoError(t, err)
				if decision != "" {
					requireContent(t, decision, NewService(winner))
				} else if len(files) > 0 {
					t.Errorf("List returned %v; expected no file", files)
				}
			})
		}
	}
}

func TestMergeKeepsUndisputedPublication(t *testing.T) {
	for _, test := range [][2][]string{{{"a"}, nil}, {nil, {"b", "a"}}, {{"a"}, {"b", "a"}}} {
		winner, loser := forkMesh(t, test[0], test[1])
		copyJobs(t, loser, winner)
		requireContent(t, "a", NewService(winner))
		publishVersions(t, NewService(winner), "later")
		_, err := NewService(winner).List(t.Context())
		requireNoError(t, err)
		requireContent(t, "later", NewService(winner))
	}
}

func TestListHasNamesOfBothSides(t *testing.T) {
	winner, loser := forkMesh(t, nil, nil)
	for name, mesh := range map[string]*sheettest.SharedMesh{"camps": winner, "roads": loser} {
		_, err := NewService(mesh).Publish(t.Context(), Publication{Name: name, Content: []byte(name)})
		requireNoError(t, err)
	}
	copyJobs(t, loser, winner)
	if files, err := NewService(winner).List(t.Context()); err != nil || len(files) != 3 {
		t.Errorf("List returned %d files, error %v; expected 3", len(files), err)
	}
}

func TestAbandonedVersionsReplaceNoLaterPublication(t *testing.T) {
	survivors, abandoned := forkMesh(t, []string{"later"}, []string{"lost 1", "lost 2"})
	survivors.Policy = model.Policy{AbandonedBefore: 9}
	requireContent(t, "later", NewService(survivors))
	copyJobs(t, abandoned, survivors)
	requireContent(t, "later", NewService(survivors))
}
