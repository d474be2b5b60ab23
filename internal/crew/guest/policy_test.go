package guest

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestMain(m *testing.M) {
	sandbox.RunExecutorIfRequested()
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startDevices returns a member, and a guest whose services are used without the checks of the API.
func startDevices(t *testing.T) (member, guest *node.Node) {
	t.Helper()
	startNode := func(config node.Config) *node.Node {
		config.ListenAddress, config.DisableDiscovery, config.Workers, config.Logger = "127.0.0.1:0", true, 1, slog.New(slog.DiscardHandler)
		started, err := node.Start(config)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, started.Close()) })
		for !started.GetStatus().HasMajority {
			time.Sleep(20 * time.Millisecond)
		}
		return started
	}
	directory := t.TempDir()
	_, err := node.Init(directory, 0, "")
	requireNoError(t, err)
	administrator, err := identity.LoadAdministrator(filepath.Join(directory, identity.AdministratorFileName))
	requireNoError(t, err)
	member = startNode(node.Config{DataDirectory: directory})
	member.SetGuestPolicy(NewPolicy(member, newSheetService(member)))
	invite := administrator.IssueGuestInvite(identity.FirstGeneration).Encode()
	return member, startNode(node.Config{DataDirectory: t.TempDir(), Invite: invite, Peers: []string{member.GetStatus().Address}})
}

func newSheetService(device *node.Node) *sheet.Service {
	return sheet.NewService(device, sheet.Config{HasUnsentSheets: func() bool { return false }})
}

func TestProxyRefusesWhatAGuestTokenCannotDo(t *testing.T) {
	ctx := t.Context()
	member, guest := startDevices(t)
	memberFiles, files, events, sheets := shared.NewService(member), shared.NewService(guest), event.NewStore(guest), newSheetService(guest)
	memberClosures, closures := closure.NewService(member, memberFiles), closure.NewService(guest, files)

	_, err := memberFiles.Publish(ctx, shared.Publication{Name: "notes", Content: []byte("text")})
	requireNoError(t, err)
	report, _, err := memberClosures.CheckReport(ctx, &closure.Request{Position: &[2]float64{1, 1}, RadiusMetres: 50}, false)
	requireNoError(t, err)
	_, err = memberClosures.SaveEvent(ctx, report)
	requireNoError(t, err)
	expectation, err := newSheetService(member).DecideSites(ctx, client.SiteDecision{Action: client.SiteExpect, Day: "2027-01-08", Sites: []string{"Hilltop"}}, true)
	requireNoError(t, err)
	storedSheet := fmt.Sprintf("ceres/sheet-input/%x", sha256.Sum256([]byte("rows")))
	for _, id := range []string{storedSheet, "other/job"} {
		_, err = event.NewStore(member).Append(ctx, id, []byte("rows"))
		requireNoError(t, err)
	}

	appendEvent := func(id, value string) func() error {
		return func() error {
			_, err := events.Append(ctx, cmp.Or(id, event.DeriveID("tally/ceres/event/", []byte(value))), []byte(value))
			return err
		}
	}
	for name, run := range map[string]func() error{
		"assignment":          appendEvent("", `{"action":"assign","sheet":"a","day":"2027-01-08"}`),
		"list of sites":       appendEvent("", `{"action":"close","sites":["Hilltop"]}`),
		"undo of that list":   appendEvent("", `{"action":"undo","token":"`+expectation.ID+`"}`),
		"another's day":       appendEvent("tally/ceres/finish/2027-01-08/01234567", `{"action":"finish","day":"2027-01-08","device":"01234567"}`),
		"another's departure": appendEvent("tally/ceres/sender/01234567/1/retire", `{"action":"retire","number":1,"device":"01234567"}`),
		"another's claim":     appendEvent("ceres/hint/sender/01234567/2", "nonce"),
		"summary":             appendEvent("tally/ceres/summary/2027-01-08/0", "ceres/summary/0"),
		"conversion":          appendEvent("tally/ceres/converted/0", "{}"),
		"false file":          appendEvent(storedSheet, "other rows"),
		"false answer":        appendEvent(template.Prefix+"t/answer/0", "{}"),
		"false content":       appendEvent(model.SharedFilePrefix+"content/"+model.MakeBlobRef([]byte("map")).Digest.String(), "other map"),
		"reopening":           func() error { return closures.Reopen(ctx, []string{report.ID}) },
		"removal of a name":   func() error { return files.Unpublish(ctx, "notes", "", nil) },
		"stored sheet": func() error {
			_, err := events.Read(ctx, storedSheet)
			return err
		},
		"owner's publication": func() error {
			_, err := files.Publish(ctx, shared.Publication{Name: "free", Content: []byte("text")})
			return err
		},
		"another's name": func() error {
			_, err := files.Publish(ctx, shared.Publication{Name: "own", Content: []byte("other text"), GuestToken: "token"})
			requireNoError(t, err)
			catalog := member.GetCatalog()
			write := model.CatalogWrite{Key: "notes", ID: 1, Value: catalog.FindEntry("own").Versions[0].Value, Parents: catalog.FindEntry("notes").ListVersionIDs()}
			_, err = files.UpdateCatalog(ctx, model.CatalogChange{Writes: []model.CatalogWrite{write}})
			return err
		},
		"merge of names": func() error {
			_, err := files.UpdateCatalog(ctx, model.CatalogChange{Entries: member.GetCatalog()})
			return err
		},
		"retirement": func() error {
			requireNoError(t, sheets.Register(ctx))
			return appendEvent("", `{"action":"retire","number":1,"device":"01234567"}`)()
		},
	} {
		if err := run(); !errors.Is(err, node.ErrForbidden) {
			t.Errorf("%s: the error is %v; expected %v", name, err, node.ErrForbidden)
		}
	}

	index := member.GetCatalog().FindEntry("/closures")
	_, err = files.UpdateCatalog(ctx, model.CatalogChange{Writes: []model.CatalogWrite{{Key: index.Key, ID: 1, Value: "empty", Parents: index.ListVersionIDs()}}})
	if err != nil || member.GetCatalog().FindEntry(index.Key).HasWrite(1) {
		t.Errorf("the guest's index of closures gives the error %v or is in effect; expected neither", err)
	}
	triage, err := memberFiles.InstallBuiltin(ctx, "triage")
	requireNoError(t, err)
	answer, _, err := member.Submit(ctx, node.Submission{ID: "triage/flight/1.jpg", Program: triage, Input: strings.NewReader("")})
	if err != nil || answer.State == model.StateUnavailable {
		t.Fatalf("the photo has the answer %+v and the error %v; expected a saved job", answer, err)
	}
	page, err := guest.ListPage(ctx, model.ListFilter{IncludesOutputs: true}, model.JobKey{})
	requireNoError(t, err)
	if len(page.Jobs) == 0 || slices.ContainsFunc(page.Jobs, func(job model.ListedJob) bool { return !strings.HasPrefix(job.ID, "tally/") }) {
		t.Errorf("the guest lists %+v; expected only the events about sheets", page.Jobs)
	}
}
