package sheet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// Meshes keep their jobs across releases, so changing an expected value in this file needs a migration.

func TestStoredIdentifiersAreStable(t *testing.T) {
	for _, test := range []struct{ name, actual, expected string }{
		{"event program", eventProgram, "sha256:829980d1fa598731a6922fef309d6a246dfb7283e7490fcb59706b11a4a359ed"},
		{"environment variable", eventVariable, "CERES_SHEET"},
		{"UTF-8 fingerprint", computeFingerprint([]byte("a\nb")), "7e18f737311b"},
		{"UTF-16 fingerprint", computeFingerprint([]byte("\xff\xfea\x00\r\x00\n\x00b\x00")), "7e18f737311b"},
		{"hash key", resolver.HashKey("a", "b"), "59b271ae1bbcb1d31d41929817f4b16f"},
	} {
		if test.actual != test.expected {
			t.Errorf("the %s is %q; expected %q", test.name, test.actual, test.expected)
		}
	}
}

// The script stores each action but ActionAsk, which only a conversion has. Tokens and clocks are fixed.
const storageScript = `
	a: send A=1 token=00000000000a
	time day1 12:01
	b: send A=2 token=00000000000b -> undecided same_site
	confirm b a
	time day1 12:02
	c: send A=3 replaces=a other_sites token=00000000000c
	replace c b
	withdraw c -> withdrawn
	undo c
	d: send B=4 add separate waybill=1 name=truck.csv token=00000000000d
	assign d day2
	on 1
	clock day1 11:59
	send A=5 token=00000000000e -> undecided same_site
	on 0
	cut 2`

func TestStoredEventsAreStable(t *testing.T) {
	s := newScript(t)
	for _, n := range s.nodes { // the stored times must not depend on the number of clock readings
		n.config.GetTime = func() time.Time { return firstNoon.Add(time.Duration(n.offset.Load())) }
	}
	s.runLines(storageScript)
	decideSites := func(decision client.SiteDecision) {
		t.Helper()
		decision.Day, decision.ID = formatDay(1), cmp.Or(decision.ID, "token-"+string(decision.Action))
		_, err := s.node.DecideSites(t.Context(), decision, true)
		s.requireNoError(err)
	}
	for _, action := range []client.SiteAction{client.SiteExpect, client.SiteExcuse, client.SiteClose, client.SiteConfirm} {
		decideSites(client.SiteDecision{Action: action, Sites: []string{"A", "B"}})
	}
	decideSites(client.SiteDecision{Action: client.SiteUndo, ID: "token-excuse"})
	s.runLines("run")
	decideSites(client.SiteDecision{Action: client.SiteAccept})
	decideSites(client.SiteDecision{Action: client.SiteRetire})
	s.runLines("time day2\nrun")

	var actual []string
	for _, id := range s.mesh.ListIDs("tally/") {
		saved, err := s.mesh.Get(t.Context(), id, 0)
		s.requireNoError(err)
		parameters := saved.Spec.Parameters.Decode()
		value := cmp.Or(parameters.Environment[eventVariable], strings.Join(parameters.Arguments, " "), string(saved.Outcome.Output))
		actual = append(actual, fmt.Sprintln(id, value))
	}
	content, err := os.ReadFile("testdata/stored_events.golden")
	s.requireNoError(err)
	if expected := slices.Collect(strings.Lines(string(content))); !slices.Equal(actual, expected) {
		t.Errorf("the stored jobs are\n%s\nexpected\n%s", strings.Join(actual, ""), content)
	}
}

func TestEventFieldNamesAreStable(t *testing.T) {
	expected := resolver.Event{
		ID: "converted/1", Action: resolver.ActionAsk, Sheet: "a", Others: []string{resolver.AnySheet}, Seen: []string{"b"},
		Day: "2027-01-08", Token: "c", Request: "d", Question: "e", Reason: "f", IsWhole: true, IsImplicit: true, IsInAdvance: true,
		Order: 1, Name: "g", ModifiedMillis: 6, Fingerprint: "h", Time: firstNoon, IsDelivery: true, IsSeparate: true, Device: "i", DeviceName: "j",
		RecoveryEpoch: 2, IsConverted: true, CopyOf: "k", IsDuplicate: true, Aliases: []string{"l"}, DoubtDays: []string{"2027-01-07"},
		IsIntent: true, IsRevision: true, Sites: []string{"m"}, Number: 3, HasRefusedFork: true,
		Absences: []resolver.Absence{{Device: "n", SinceEpoch: 4, Number: 5, SheetsHash: "o"}},
	}
	stored := []byte(`{"id":"converted/1","action":"ask","sheet":"a","others":["*"],"seen":["b"],"day":"2027-01-08","token":"c",` +
		`"request":"d","question":"e","reason":"f","whole":true,"implicit":true,"in_advance":true,"order":1,"name":"g","modified_ms":6,` +
		`"fingerprint":"h","time":"2027-01-08T12:00:00Z","delivery":true,"separate":true,"device":"i","device_name":"j",` +
		`"recovery":2,"converted":true,"copy_of":"k","duplicate":true,"aliases":["l"],"doubt_days":["2027-01-07"],` +
		`"intent":true,"revision":true,"sites":["m"],"number":3,` +
		`"absences":[{"device":"n","since":4,"number":5,"sheets":"o"}],"refused_fork":true}`)
	if actual := encodeJSON(expected); !bytes.Equal(actual, stored) {
		t.Errorf("the event is encoded as\n%s\nexpected\n%s", actual, stored)
	}
	var decoded resolver.Event
	if err := json.Unmarshal(stored, &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("the event is decoded as %+v, %v; expected %+v", decoded, err, expected)
	}
}
