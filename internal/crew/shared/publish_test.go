package shared

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const testName = "notes"

func newService(mesh *sharedtest.Mesh) *Service { return NewService(mesh.NewDevice()) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v; expected %v", err, expected)
	}
}

func formatDigest(content string) string { return model.MakeBlobRef([]byte(content)).Digest.String() }

// sendChange publishes content in place of the contents seen, or unpublishes testName if content is empty.
func sendChange(t *testing.T, s *Service, content, requestID string, seen ...string) error {
	t.Helper()
	if content == "" {
		return s.Unpublish(t.Context(), testName, requestID, nil)
	}
	publication := Publication{Name: testName, Content: []byte(content), RequestID: requestID}
	for _, replaced := range seen {
		publication.Replaces = append(publication.Replaces, formatDigest(replaced))
	}
	_, err := s.Publish(t.Context(), publication)
	return err
}

func publishVersions(t *testing.T, s *Service, contents ...string) {
	t.Helper()
	for _, content := range contents {
		requireNoError(t, sendChange(t, s, content, ""))
	}
}

func requireContent(t *testing.T, expected string, services ...*Service) File {
	t.Helper()
	var file File
	for index, s := range services {
		files, err := s.FindFiles(t.Context(), testName)
		if err != nil || files[0].Content != model.MakeBlobRef([]byte(expected)) {
			t.Fatalf("service %d reads %+v, error %v; expected the content %q", index, files, err, expected)
		}
		file = files[0]
	}
	return file
}

// requireConflict demands that a lookup fails, and names the contents.
func requireConflict(t *testing.T, s *Service, contents ...string) {
	t.Helper()
	_, err := s.FindFiles(t.Context(), testName)
	requireError(t, err, node.ErrOutputUnavailable)
	for _, content := range contents {
		if content != "" && !strings.Contains(err.Error(), formatDigest(content)) {
			t.Fatalf("the error is %q; expected it to name the digest of %q", err, content)
		}
	}
}

func TestPublicationOverwritesOnlyWhatItsSenderHasSeen(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	firstDevice := mesh.NewDevice()
	first, second := NewService(firstDevice), newService(mesh)
	publishVersions(t, first, "a")
	publishVersions(t, NewService(firstDevice), "b") // after a restart
	requireError(t, sendChange(t, second, "c", ""), client.CodeVersionMismatch)
	requireError(t, sendChange(t, second, "c", "", "a"), client.CodeVersionMismatch)
	requireError(t, sendChange(t, first, "c", "", "a"), client.CodeVersionMismatch)
	requireContent(t, "b", first, second)

	requireNoError(t, sendChange(t, second, "c", "", "b"))
	requireError(t, sendChange(t, first, "d", ""), client.CodeVersionMismatch)
	first.RecordDownload(testName, model.MakeBlobRef([]byte("c")))
	publishVersions(t, first, "d")
	publishVersions(t, second, "d") // Equal content overwrites nothing.
	publishVersions(t, first, "e")
	if file := requireContent(t, "e", second); file.Version != 5 {
		t.Errorf("the version is %d; expected 5", file.Version)
	}
	for replaces, expected := range map[string]error{"none": client.CodeVersionMismatch, "3": client.CodeInvalidRequest, "": client.CodeInvalidRequest} {
		_, err := first.Publish(t.Context(), Publication{Name: testName, Content: []byte("f"), Replaces: []string{replaces}})
		requireError(t, err, expected)
	}
}

func TestOneOfConcurrentPublicationsTakesEffect(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	publishVersions(t, newService(mesh), "first")
	errs := make([]error, 20)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = sendChange(t, newService(mesh), fmt.Sprint(index), "", "first") })
	}
	group.Wait()
	successCount := 0
	for index, err := range errs {
		if err == nil {
			successCount++
			requireContent(t, fmt.Sprint(index), newService(mesh))
		} else {
			requireError(t, err, client.CodeVersionMismatch)
		}
	}
	if successCount != 1 {
		t.Errorf("%d publications succeeded; expected 1", successCount)
	}
}

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	for _, content := range []string{"new", "initial", ""} {
		// The mesh stops answering at each point of the first attempt in turn.
		for answerCount, isComplete := int64(0), false; !isComplete; answerCount++ {
			mesh := sharedtest.NewMesh(false)
			s := newService(mesh)
			publishVersions(t, s, "new", "", "initial")
			initialIDs := fmt.Sprint(mesh.GetCatalog().FindEntry(testName).ListVersionIDs())
			var callCount atomic.Int64
			mesh.Intercept = func() bool { return callCount.Add(1) <= answerCount }
			isComplete = sendChange(t, s, content, "request") == nil
			mesh.Intercept = nil
			hasTakenEffect := fmt.Sprint(mesh.GetCatalog().FindEntry(testName).ListVersionIDs()) != initialIDs
			publishVersions(t, s, "later")
			requireNoError(t, sendChange(t, s, content, "request"))
			if isComplete || hasTakenEffect {
				requireContent(t, "later", s)
			} else if content != "" {
				requireContent(t, content, s)
			}
		}
	}
}

func TestGuestReplacesOnlyItsOwnPublications(t *testing.T) {
	s := newService(sharedtest.NewMesh(false))
	for _, step := range []struct {
		name, content, token string
		expected             error
	}{
		{"owned", "a", "", nil}, {"owned", "b", "guest", client.CodeForbidden}, {"owned", "a", "guest", client.CodeForbidden},
		{"own", "a", "guest", nil}, {"own", "b", "guest", nil}, {"own", "c", "other guest", client.CodeForbidden},
		{"own", "c", "", client.CodeVersionMismatch}, {"module", "\x00asm", "guest", client.CodeForbidden},
	} {
		publication := Publication{Name: step.name, Content: []byte(step.content), GuestToken: step.token}
		if errors.Is(step.expected, client.CodeForbidden) {
			publication.Replaces = []string{formatDigest("a"), formatDigest("b")}
		}
		if _, err := s.Publish(t.Context(), publication); !errors.Is(err, step.expected) {
			t.Errorf("Publish of %+v returned %v", step, err)
		}
	}
}

func TestGuestsLeaveNamesToOwners(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	s, nameCount := newService(mesh), 0
	for _, step := range []struct {
		nameCount   int // before the step
		name, token string
		expected    error
	}{
		{maxGuestNameCount - 1, "last", "guest", nil}, {maxGuestNameCount, "further", "guest", client.CodeForbidden}, {maxGuestNameCount, "last", "guest", nil},
		{maxNameCount - 1, "further", "", nil}, {maxNameCount, "beyond", "", client.CodeInvalidRequest}, {maxNameCount, "further", "", nil},
	} {
		var change model.CatalogChange
		for count := countNames(mesh.GetCatalog()); count < step.nameCount; count, nameCount = count+1, nameCount+1 {
			change.Writes = append(change.Writes, model.CatalogWrite{Key: fmt.Sprint("name-", nameCount), Value: new(File).encodeValue()})
		}
		_, err := s.UpdateCatalog(t.Context(), change)
		requireNoError(t, err)
		if _, err := s.Publish(t.Context(), Publication{Name: step.name, Content: []byte("x"), GuestToken: step.token}); !errors.Is(err, step.expected) {
			t.Errorf("Publish of %+v returned %v", step, err)
		}
	}
}

// forkMesh returns a service of the winner, after it has merged a history that shares the content "common".
func forkMesh(t *testing.T, winnerContents, loserContents []string) *Service {
	t.Helper()
	winner := sharedtest.NewMesh(false)
	s := newService(winner)
	publishVersions(t, s, "common")
	loser := winner.Fork()
	other := newService(loser)
	other.RecordDownload(testName, model.MakeBlobRef([]byte("common")))
	publishVersions(t, s, winnerContents...)
	publishVersions(t, other, loserContents...)
	winner.MergeCatalog(loser)
	winner.Merge(loser.Mesh)
	return s
}

func TestUnorderedPublicationsNeedAnotherOne(t *testing.T) {
	for _, test := range [][2]string{{"a", "b"}, {"common", "b"}, {"a", "common"}, {"a", "a,b"}, {"a,b,c", "d"}, {"a", "b,c,d"}, {"", "b"}, {"a", ""}} {
		for _, decision := range []string{"x", "b", ""} {
			t.Run(fmt.Sprint(test, decision), func(t *testing.T) {
				own, other := strings.Split(test[0], ","), strings.Split(test[1], ",")
				s, competitors := forkMesh(t, own, other), []string{own[len(own)-1], other[len(other)-1]}
				requireConflict(t, s, competitors...)
				if decision == "x" {
					requireError(t, sendChange(t, s, decision, ""), client.CodeVersionMismatch)
				}
				requireNoError(t, sendChange(t, s, decision, "", competitors...))
				if decision != "" {
					requireContent(t, decision, s)
				} else {
					_, err := s.FindFiles(t.Context(), testName)
					requireError(t, err, client.CodeSharedMissing)
				}
			})
		}
	}
}

func TestMergeKeepsUndisputedPublication(t *testing.T) {
	for _, test := range [][2][]string{{{"a"}, nil}, {nil, {"b", "a"}}, {{"a"}, {"b", "a"}}} {
		s := forkMesh(t, test[0], test[1])
		requireContent(t, "a", s)
		requireNoError(t, sendChange(t, s, "later", "", "a"))
		requireContent(t, "later", s)
	}
}

func TestNameWaitsForTheContentOfAReturningDevice(t *testing.T) {
	winner := sharedtest.NewMesh(false)
	loser, s := winner.Fork(), newService(winner)
	publishVersions(t, newService(loser), "a")
	winner.MergeCatalog(loser)
	_, err := s.ReadContent(t.Context(), requireContent(t, "a", s).Content)
	requireError(t, err, node.ErrOutputUnavailable)
	winner.Merge(loser.Mesh)
	_, err = s.ReadContent(t.Context(), requireContent(t, "a", s).Content)
	requireNoError(t, err)
}

// contentDevice cannot read the output of lostOutcome, and calls onStore before it stores a file.
type contentDevice struct {
	*sharedtest.Device
	lostOutcome *model.Outcome
	onStore     func()
}

func (d *contentDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if d.onStore != nil {
		d.onStore()
	}
	return d.Device.Submit(ctx, submission)
}

func (d *contentDevice) OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error) {
	if answer.Outcome == d.lostOutcome {
		return nil, node.ErrOutputUnavailable
	}
	return d.Device.OpenOutput(ctx, answer)
}

func TestCopyFromAFaultyWorkerIsSkipped(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	runCorrectly := mesh.RunProgram
	mesh.RunProgram = func(spec model.Spec, _ []byte) *model.Outcome { return runCorrectly(spec, []byte("wrong")) }
	if _, err := newService(mesh).Publish(t.Context(), Publication{Name: testName, Content: []byte("content")}); err == nil {
		t.Fatal("a publication with a wrong copy has succeeded")
	}
	mesh.RunProgram = runCorrectly
	publishVersions(t, newService(mesh), "content")
	requireContent(t, "content", newService(mesh))
	if content, err := newService(mesh).ReadContent(t.Context(), model.MakeBlobRef([]byte("content"))); string(content) != "content" {
		t.Errorf("ReadContent returned %q and %v; expected the file", content, err)
	}
}

// The first copy of a large file may be readable only in its publisher's cache.
func TestPublishingAgainRestoresLostContent(t *testing.T) {
	for content, isLostFirst := range map[string]bool{"content": true, strings.Repeat("x", 1<<16): false} {
		device, ref := &contentDevice{Device: sharedtest.NewMesh(false).NewDevice()}, model.MakeBlobRef([]byte(content))
		publishVersions(t, NewService(device), content)
		answer, err := device.Get(t.Context(), formatContentID(ref.Digest, 0), 0)
		requireNoError(t, err)
		if isLostFirst {
			device.lostOutcome = answer.Outcome
		}
		publishVersions(t, NewService(device), content)
		device.lostOutcome = answer.Outcome
		_, err = NewService(device).ReadContent(t.Context(), ref)
		requireNoError(t, err)
	}
}

func TestInputReplacesNoConcurrentProgram(t *testing.T) {
	const module = "\x00asm"
	device := &contentDevice{Device: sharedtest.NewMesh(false).NewDevice()}
	device.onStore = func() { publishVersions(t, NewService(device.Device), module) }
	requireError(t, sendChange(t, NewService(device), "input", ""), client.CodeInvalidRequest)
	requireContent(t, module, NewService(device))
}

func TestLongestFileFitsTheCatalog(t *testing.T) {
	text := strings.Repeat("é", 200)
	file := File{
		Name: testName, Role: RoleClosures, IsRoleDeclared: true, Content: model.BlobRef{Digest: model.Digest{1}, Size: 2}, Layer: model.BlobRef{Size: 3},
		Version: 4, Origin: model.Origin{Device: model.DeviceID{5}, UnixSeconds: 6, DeviceName: "a" + text, FileName: text}, guest: 7, sourceHash: 8,
	}
	decoded, err := decodeFile(testName, file.encodeValue())
	file.Origin.DeviceName, file.Origin.FileName = "a"+text[:26], text[:50]
	if err != nil || decoded != file || len(file.encodeValue()) > model.MaxCatalogValueSize {
		t.Errorf("decodeFile returned %+v, error %v; expected %+v", decoded, err, file)
	}
}
