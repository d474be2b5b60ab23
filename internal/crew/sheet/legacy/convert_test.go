package legacy

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// storedMesh holds the jobs that the service of release 83571f4 wrote in one of its tests, and the sums that it computed from them.
type storedMesh struct {
	Name string
	Jobs []struct {
		Job
		Output string
	}
	Sums []*client.Sum
	// SettledSums are those after it had summed every day, the latest first. Each of Sums is from before any other.
	SettledSums []*client.Sum
}

func readMeshes(t *testing.T, name string) (meshes []storedMesh) {
	file, err := os.Open("testdata/" + name + "-83571f4.jsonl.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	for decoder := json.NewDecoder(reader); err == nil && decoder.More(); {
		meshes = append(meshes, storedMesh{})
		err = decoder.Decode(&meshes[len(meshes)-1])
	}
	if err != nil || len(meshes) == 0 {
		t.Fatalf("read %d meshes: %v", len(meshes), err)
	}
	return meshes
}

func (m *storedMesh) listJobs() (jobs []*Job) {
	for _, stored := range m.Jobs {
		stored.Job.Output = []byte(stored.Output)
		if IsSource(stored.ID, stored.Program) || stored.Program != recordProgram && resolver.GetDay(stored.ID) != "" { // as a listing selects them
			jobs = append(jobs, &stored.Job)
		}
	}
	return jobs
}

func resolveJobs(jobs []*Job) *resolver.Resolution {
	records := resolver.NewRecords()
	for _, job := range jobs {
		if job.Program != recordProgram {
			records.AddJob(&job.Job)
		} else if job.PendingReason != "" {
			records.AddPendingEvent(job.ID)
		}
	}
	for _, event := range Convert(slices.DeleteFunc(slices.Clone(jobs), func(job *Job) bool { return !IsSource(job.ID, job.Program) })) {
		records.AddEvent(event.ID, event)
	}
	return records.Resolve("")
}

// describeSum returns what must be equal before and after a conversion.
func describeSum(sum *client.Sum) string {
	lines := []string{fmt.Sprint(sum.Sites)}
	for _, sheet := range sum.Sheets {
		lines = append(lines, fmt.Sprint(sheet.ID, " ", sheet.State, " ", sheet.Question, " ", sheet.Day, " ", sheet.IsDelivery))
	}
	for _, report := range sum.SiteReports {
		lines = append(lines, fmt.Sprint(supply.FoldName(report.Site), " ", report.State))
	}
	return strings.Join(lines, "\n")
}

func TestConversionKeepsEachSumAndQuestion(t *testing.T) {
	for _, mesh := range readMeshes(t, "meshes") {
		resolution := resolveJobs(mesh.listJobs())
		for _, expected := range mesh.Sums {
			actual, err := resolution.SumDay(expected.Day, resolver.Conditions{})
			if err != nil || describeSum(actual) != describeSum(expected) {
				t.Errorf("%s: the sum of %s is\n%s\nwith the error %v; expected\n%s", mesh.Name, expected.Day, describeSum(actual), err, describeSum(expected))
				break
			}
		}
	}
}

func TestConversionIgnoresTheOrderOfJobs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, mesh := range readMeshes(t, "meshes") {
		jobs := mesh.listJobs()
		shuffled := slices.Clone(jobs)
		random.Shuffle(len(jobs), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		if !reflect.DeepEqual(Convert(jobs), Convert(shuffled)) {
			t.Errorf("%s: another order gives other events", mesh.Name)
		}
	}
}

func TestConversionKeepsTheQuestionOfARevisionBesideARival(t *testing.T) {
	const revisionID = "tally/2027-01-08/b/revision-2"
	var jobs []*Job
	for id, row := range map[string]string{"tally/2027-01-08/a": "Hilltop,Rice,9", "tally/2027-01-08/b": "Quarry,Rice,7", revisionID: "Hilltop,Rice,1"} {
		output := []byte("site,item,quantity,unit\n" + row + ",kg\n")
		jobs = append(jobs, &Job{Program: tallyPrograms[0], Job: resolver.Job{ID: id, ContentKey: id, Output: output, OutputDigest: id}})
	}
	if state, _ := resolveJobs(jobs).GetSheet(revisionID); !strings.Contains(state.Reason, "covers other sites") {
		t.Errorf("the revision has the state %+v; expected the question about its sites", state)
	}
}
