//go:build linux

package test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

func submitChecksum(t *testing.T, node *harness.Node, id string, input []byte) *client.Job {
	t.Helper()
	job, err := node.GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: client.Program{Digest: "checksum"}, Input: input})
	requireNoError(t, err)
	requireEqual(t, string(job.Outcome.Output), string(programs.ComputeChecksumOutput(input)))
	return job
}

func makeRandomPhoto() []byte {
	input := make([]byte, 2<<20)
	_, _ = rand.Read(input) // never fails
	return input
}

func TestLargeInputRunsOnItsAttachedDevice(t *testing.T) {
	t.Parallel()
	_, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 1)
	invite := makeUser(t, members[0]).runCeres(0, "invite", "--role", "attached").stdout
	guest, startGuest := attachWithInvite(t, members[0], invite)
	startGuest()
	for _, phone := range []user{makeUser(t, attached[0]), guest} {
		runLargeJob := func(arguments ...string) client.Job {
			input := makeRandomPhoto()
			job := decodeJSON[client.Job](t, phone.withStdin(string(input)).runCeres(0, append([]string{"run", "checksum", "-", "--json"}, arguments...)...).stdout)
			requireEqual(t, string(job.Outcome.Output), string(programs.ComputeChecksumOutput(input)))
			return job
		}
		id := phone.getStatus().DeviceID
		waitUntil(t, "the device has measured its speed", func() bool { return runLargeJob().Outcome.Worker == id })
		requireEqual(t, runLargeJob("--verify").Outcome.Worker != id, true)
		phone.runCeres(0, "pause")
		requireEqual(t, runLargeJob().Outcome.Worker != id, true)
		phone.runCeres(0, "resume")
	}

	// With its own output as a blob, and without a copy of the input.
	program := client.NewProgram(event.GetModule())
	input := makeRandomPhoto()
	job, err := attached[0].GetEndpoint().Client.Run(t.Context(), client.Submission{ID: "copy", Program: program, Input: input})
	requireNoError(t, err)
	requireEqual(t, job.Outcome.Worker, attached[0].GetDeviceID())
	attached[0].Kill()
	requireEqual(t, makeUser(t, members[1]).runCeres(0, "get", "copy").stdout == string(input), true)
}

func TestAttachedWorkersRunOtherJobsAndCostOnlyTime(t *testing.T) {
	t.Parallel()
	_, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 1}, 3)
	headquarters := makeUser(t, members[0])
	guest, startGuest := attachWithInvite(t, members[0], headquarters.runCeres(0, "invite", "--role", "attached").stdout)
	startGuest()
	headquarters.runCeres(0, "pause")
	workers, jobCount := map[string]bool{}, 0
	waitUntil(t, "each trusted device has run a job", func() bool {
		var group sync.WaitGroup
		jobs := make([]*client.Job, 8)
		for index := range jobs {
			jobCount++
			id := fmt.Sprint("job/", jobCount)
			group.Go(func() { jobs[index] = submitChecksum(t, members[0], id, []byte(id)) })
		}
		group.Wait()
		for _, job := range jobs {
			workers[job.Outcome.Worker] = true
		}
		return len(workers) == len(attached)
	})
	requireEqual(t, guest.getStatus().Executions, 0)

	attached[0].Kill()
	requireNoError(t, syscall.Kill(attached[1].GetProcessID(), syscall.SIGSTOP))
	defer func() { requireNoError(t, syscall.Kill(attached[1].GetProcessID(), syscall.SIGCONT)) }()
	var group sync.WaitGroup
	for index := range 6 {
		id := fmt.Sprint("later/", index)
		group.Go(func() {
			requireEqual(t, submitChecksum(t, members[0], id, []byte(id)).Outcome.Worker, attached[2].GetDeviceID())
		})
	}
	group.Wait()
}
