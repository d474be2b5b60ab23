package shared

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// makeLog appends to log what an earlier release wrote for contents. A generation below 0 stands for the release without parents.
func makeLog(log []logEntry, generation int, contents ...string) []logEntry {
	for _, content := range contents {
		parent := logEntry{}
		if len(log) > 0 {
			parent = log[len(log)-1]
		}
		values := []string{"input", formatDigest(content), strconv.Itoa(len(content))}
		if content == "" {
			values[kindField] = ""
		}
		if generation >= 0 {
			values = append(values, parent.computeHash(), strconv.Itoa(parent.index+1), "nonce", "", "", strconv.Itoa(generation))
		}
		log = append(log[:len(log):len(log)], logEntry{index: parent.index + 1, values: values})
	}
	return log
}

func formatLogID(index int) string { return fmt.Sprint(logPrefix, testName, "/", index) }

// storeLog adds the entries whose indexes are free, and the records of those with parents.
func storeLog(t *testing.T, mesh *sharedtest.Mesh, entries ...logEntry) {
	t.Helper()
	for _, entry := range entries {
		spec := model.Spec{Parameters: (&model.ParameterValues{Arguments: entry.values}).Encode()}
		if answer, _ := mesh.Get(t.Context(), formatLogID(entry.index), 0); answer.State != model.StateCommitted {
			mesh.SetJob(formatLogID(entry.index), spec, eventtest.MakeOutcome(nil))
		}
		if len(entry.values) > parentField {
			mesh.SetJob(fmt.Sprint(recordPrefix, testName, "/", entry.computeHash(), "/", entry.index), spec, eventtest.MakeOutcome(nil))
		}
	}
}

func upgradeMesh(t *testing.T, policy model.Policy, logs ...[]logEntry) *sharedtest.Mesh {
	t.Helper()
	mesh := sharedtest.NewMesh(true)
	mesh.Policy = policy
	for _, log := range logs {
		storeLog(t, mesh, log...)
	}
	return mesh
}

var (
	forkedPolicy    = model.Policy{Forks: []model.ForkRecord{{ID: 1, Epoch: 12}}}
	recoveredPolicy = model.Policy{AbandonedBefore: 9}
)

func TestNamesAreConvertedOnce(t *testing.T) {
	for _, log := range [][]logEntry{makeLog(nil, -1, "a", "", "b"), makeLog(nil, 0, "a", "", "b"), makeLog(makeLog(nil, -1, "a"), 0, "", "b")} {
		mesh := upgradeMesh(t, model.Policy{}, log)
		if file := requireContent(t, "b", newService(mesh)); file.Version != 3 || file.Role != RoleData {
			t.Errorf("the converted file is %+v; expected data in version 3", file)
		}
		listingCount := mesh.CountListings()
		requireNoError(t, sendChange(t, newService(mesh), "c", "", "b"))
		if file := requireContent(t, "c", newService(mesh)); file.Version != 4 || mesh.CountListings() != listingCount {
			t.Errorf("the next version is %d, after %d further listings; expected 4 and none", file.Version, mesh.CountListings()-listingCount)
		}
	}
	_, err := newService(upgradeMesh(t, model.Policy{}, makeLog(nil, 0, "a", ""))).FindFiles(t.Context(), testName)
	requireError(t, err, client.CodeSharedMissing)
}

func TestNewMeshListsNothing(t *testing.T) {
	mesh := sharedtest.NewMesh(false)
	mesh.Policy = forkedPolicy
	publishVersions(t, newService(mesh), "a")
	newService(mesh).RunConversions(t.Context())
	if count := mesh.CountListings(); count != 0 {
		t.Errorf("the mesh was listed %d times; expected never", count)
	}
}

func TestRecoveryHidesNoVersion(t *testing.T) {
	for _, generation := range []int{-1, 0} {
		log := makeLog(nil, generation, "1", "2", "3", "4", "5", "6", "7")
		for lostMask := range 1 << (len(log) - 1) {
			mesh := upgradeMesh(t, recoveredPolicy, log)
			for index := range log {
				if lostMask&(1<<index) != 0 {
					mesh.DeleteJob(formatLogID(index + 1))
				}
			}
			requireContent(t, "7", newService(mesh))
		}
	}
}

func TestConversionOrdersVersionsAsTheEarlierReleaseDid(t *testing.T) {
	common := makeLog(nil, 0, "common")
	fork := func(generation int, contents string) []logEntry {
		return makeLog(common, generation, strings.Split(contents, ",")...)
	}
	rival := fork(0, "b")[1]
	storedConflict := makeLog(fork(0, "a"), 0, "")
	storedConflict[2].values[mergedField], storedConflict[2].values[conflictField] = rival.computeHash(), formatDigest("a")+" and "+formatDigest("b")
	for name, test := range map[string]struct {
		policy   model.Policy
		logs     [][]logEntry
		expected []string
	}{
		"both sides":                    {forkedPolicy, [][]logEntry{fork(0, "a"), fork(0, "b")}, []string{"a", "b"}},
		"longer loser":                  {forkedPolicy, [][]logEntry{fork(0, "a"), fork(0, "b,c,d")}, []string{"a", "d"}},
		"longer winner":                 {forkedPolicy, [][]logEntry{fork(0, "a,b,c"), fork(0, "d")}, []string{"c", "d"}},
		"removal":                       {forkedPolicy, [][]logEntry{fork(0, ""), fork(0, "b")}, []string{"", "b"}},
		"only the loser":                {forkedPolicy, [][]logEntry{common, fork(0, "b,a")}, []string{"a"}},
		"equal contents":                {forkedPolicy, [][]logEntry{fork(0, "a"), fork(0, "b,a")}, []string{"a"}},
		"stored conflict":               {forkedPolicy, [][]logEntry{storedConflict, {rival}}, []string{"a", "b"}},
		"settled conflict":              {forkedPolicy, [][]logEntry{makeLog(storedConflict, 0, "c"), {rival}}, []string{"c"}},
		"abandoned versions":            {recoveredPolicy, [][]logEntry{fork(9, "later"), fork(0, "old 2,old 3")}, []string{"later"}},
		"abandoned version after a gap": {recoveredPolicy, [][]logEntry{fork(9, "later"), fork(0, "old 2,old 3,old 4")[3:]}, []string{"later"}},
		"abandoned without a parent":    {recoveredPolicy, [][]logEntry{fork(9, "later"), fork(-1, "old 2,old 3")}, []string{"later", "old 3"}},
		"abandoned at a lost index":     {recoveredPolicy, [][]logEntry{fork(0, "old 2,old 3,old 4"), fork(9, "2,3,4,new 5")[4:]}, []string{"old 4", "new 5"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newService(upgradeMesh(t, test.policy, test.logs...))
			if len(test.expected) == 1 {
				requireContent(t, test.expected[0], s)
			} else {
				requireConflict(t, s, test.expected...)
			}
			requireNoError(t, sendChange(t, s, "settled", "", test.expected...))
			_, err := s.convertNames(t.Context())
			requireNoError(t, err)
			requireContent(t, "settled", s)
		})
	}
}

// returnDevice runs the conversions of a device that brings entries from a time before the upgrade.
func returnDevice(t *testing.T, device *sharedtest.Device, entries ...logEntry) {
	t.Helper()
	device.HasDisputes.Store(true)
	go NewService(device).RunConversions(t.Context())
	time.Sleep(maxConversionInterval)
	storeLog(t, device.Mesh, entries...)
	device.HasDisputes.Store(false)
	time.Sleep(2 * maxConversionInterval)
}

func TestLateRecordsReplaceOnlyConvertedVersions(t *testing.T) {
	for _, laterCount := range []int{0, 1, 2 * model.MaxReplacedIDs} {
		synctest.Test(t, func(t *testing.T) {
			log := makeLog(nil, 0, "1", "2", "3")
			mesh := upgradeMesh(t, model.Policy{}, log[:1])
			s, latest := newService(mesh), "1"
			requireContent(t, latest, s)
			for index := range laterCount {
				requireNoError(t, sendChange(t, s, fmt.Sprint("later ", index), "", latest))
				latest = fmt.Sprint("later ", index)
			}
			returnDevice(t, mesh.NewDevice(), log[0])
			requireContent(t, latest, s)
			returnDevice(t, mesh.NewDevice(), log...)
			if laterCount == 0 {
				requireContent(t, "3", s)
			} else {
				requireConflict(t, s, latest, "3")
			}
		})
	}
}

// Images record no fork, and the release without parents wrote no records.
func TestSupersededVersionOfALateDeviceCompetes(t *testing.T) {
	for _, generation := range []int{-1, 0} {
		synctest.Test(t, func(t *testing.T) {
			common := makeLog(nil, generation, "common")
			mesh := upgradeMesh(t, model.Policy{}, makeLog(common, generation, "a"))
			s, device := newService(mesh), mesh.NewDevice()
			requireContent(t, "a", s)
			device.Superseded = node.SupersededOutcomes{Directory: t.TempDir(), Count: 1}
			description, err := json.Marshal(map[string]any{"id": formatLogID(2), "arguments": makeLog(common, generation, "b")[1].values})
			requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(device.Superseded.Directory, "job.json"), description, 0o600)))
			returnDevice(t, device)
			requireConflict(t, s, "a", "b")
			requireNoError(t, sendChange(t, s, "c", "", "a", "b"))
			returnDevice(t, device) // as after a restart
			returnDevice(t, mesh.NewDevice())
			requireContent(t, "c", s)
		})
	}
}

func TestLookupFindsLateRecordsWhoseDeviceHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		common := makeLog(nil, 0, "common")
		mesh := upgradeMesh(t, model.Policy{}, makeLog(common, 0, "a"))
		s := newService(mesh)
		requireContent(t, "a", s)
		mesh.Policy = forkedPolicy
		storeLog(t, mesh, makeLog(common, 0, "b")...)
		requireConflict(t, s, "a", "b")
	})
}

func TestLookupFollowsTheOldRecordsOfAReturningDevice(t *testing.T) {
	for _, stopsBeforeConversion := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			common := makeLog(nil, 0, "common")
			mesh := upgradeMesh(t, forkedPolicy, makeLog(common, 0, "a"))
			s, device := newService(mesh), mesh.NewDevice()
			requireContent(t, "a", s, s)
			_, err := s.UpdateCatalog(t.Context(), model.CatalogChange{Entries: model.Catalog(nil).MarkIfUnconverted(device.ID)})
			requireNoError(t, err)
			mesh.Members.Store(&[]*model.Member{{Peer: model.Peer{Device: device.ID}}})
			storeLog(t, mesh, makeLog(common, 0, "b")...)
			_, err = s.FindFiles(t.Context(), testName)
			if unavailable, _ := errors.AsType[*event.UnavailableError](err); unavailable == nil || unavailable.Answer.Cause != model.CauseMerging {
				t.Fatalf("a lookup before the device's conversion returned %v; expected an unfinished merge", err)
			}
			if stopsBeforeConversion {
				mesh.Members.Store(nil)
			} else {
				go NewService(device).RunConversions(t.Context())
				time.Sleep(2 * conversionCheckInterval)
			}
			requireConflict(t, s, "a", "b")
		})
	}
}

func TestBlockedShardStopsOnlyTheNamesThatItMayHaveChanged(t *testing.T) {
	for gapLength := range 3 * probedIndexCountAfterRecovery {
		synctest.Test(t, func(t *testing.T) {
			log := makeLog(nil, 0, strings.Split(strings.Repeat("old,", gapLength+1)+"last", ",")...)
			mesh := upgradeMesh(t, model.Policy{TrustedBefore: 9}, log)
			for index := 2; index < len(log); index++ {
				mesh.DeleteJob(formatLogID(index))
			}
			for _, id := range mesh.ListIDs(recordPrefix) {
				if gapLength < probedIndexCountAfterRecovery {
					mesh.DeleteJob(id)
				}
			}
			mesh.BlockedPrefix = formatLogID(len(log))
			s := newService(mesh)
			_, err := s.FindFiles(t.Context(), testName)
			if unavailable, _ := errors.AsType[*event.UnavailableError](err); unavailable == nil || unavailable.Answer.Cause != model.CauseShardBlocked {
				t.Fatalf("the lookup after a gap of %d returned %v; expected a blocked shard", gapLength, err)
			}
			_, err = s.Publish(t.Context(), Publication{Name: "other", Content: []byte("other")})
			requireNoError(t, err)
			mesh.BlockedPrefix = ""
			time.Sleep(partialLifetime)
			requireContent(t, "last", s)
		})
	}
}

func TestFullDisksStopNoLookupAfterTheUpgrade(t *testing.T) {
	device := &contentDevice{Device: upgradeMesh(t, forkedPolicy, makeLog(nil, 0, "a")).NewDevice()}
	device.onStore = func() { t.Error("the conversion of data has submitted a job") }
	requireContent(t, "a", NewService(device))
}

func TestConvertedMapsGetTheirRoles(t *testing.T) {
	const feature = `{"type":"Feature","properties":{%s},"geometry":{"type":"LineString","coordinates":[[2,1],[2.01,1]]}}`
	for content, expected := range map[string]Role{
		fmt.Sprintf(feature, `"highway":"primary"`): RoleRoads, fmt.Sprintf(feature, `"flooded":true`): RoleClosures,
		fmt.Sprintf(feature, `"highway":"primary","mines":"perhaps"`): RoleRoads, "\x00asm": RoleProgram, "text": RoleData,
	} {
		s := newService(upgradeMesh(t, model.Policy{}, makeLog(nil, 0, content)))
		requireNoError(t, s.StoreContent(t.Context(), []byte(content), ""))
		file := requireContent(t, content, s)
		if _, err := s.ReadContent(t.Context(), file.Layer); file.Role != expected || (err == nil) != (expected == RoleClosures) {
			t.Errorf("%s has the role %s, and reading its layer returns %v; expected the role %s", content, file.Role, err, expected)
		}
	}
}
