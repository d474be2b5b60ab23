package load

import (
	"testing"
)

func TestBuiltinJobsHaveTheExpectedOutputs(t *testing.T) {
	workload := Workload{MinInputSize: 1 << 10, MaxInputSize: 16 << 10, Photos: Photos{Share: 0.3, MinSize: 1 << 20, MaxSize: 7 << 20}}
	jobs, err := NewBuiltinJobs(t.Context(), &workload.Photos, false)
	if err != nil {
		t.Fatal(err)
	}
	jobs.closuresVersion = "" // Only a node adds closures.
	for _, p := range jobs.photos {
		t.Logf("%d bytes: %s", len(p.content), p.output)
		if size := len(p.content); size < workload.Photos.MinSize || size > workload.Photos.MaxSize {
			t.Errorf("a photo has %d bytes; expected %d to %d", size, workload.Photos.MinSize, workload.Photos.MaxSize)
		}
	}
	for checkedPrograms := map[string]bool{}; len(checkedPrograms) < 3; {
		job := jobs.generateJob(&workload)
		if checkedPrograms[job.program.Digest] {
			continue
		}
		checkedPrograms[job.program.Digest] = true
		output, err := runModule(t.Context(), job.program.Module, job.input)
		if err != nil || NewJob(job.program, job.input, output).expectedResult != job.expectedResult {
			t.Errorf("input %.300q gave the unexpected output %.300q, with error %v", job.input, output, err)
		}
	}
}
