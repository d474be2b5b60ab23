package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestInvalidRequestsAreRefused(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	program := putProgram(t, node, "checksum")
	oversized := make([]byte, model.MaxPayloadSize+1)
	makeInterruptedReader := func(size int) io.Reader {
		return io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	for name, test := range map[string]struct {
		submission Submission
		expected   error
	}{
		"empty ID":          {Submission{Program: program}, ErrInvalidJobID},
		"long ID":           {Submission{ID: strings.Repeat("x", 257), Program: program}, ErrInvalidJobID},
		"unknown program":   {Submission{ID: "job"}, ErrUnknownProgram},
		"declared size":     {Submission{ID: "job", Program: program, InputSize: model.MaxPayloadSize}, ErrTooLarge},
		"streamed size":     {Submission{ID: "job", Program: program, Input: bytes.NewReader(oversized[1:]), InputSize: -1}, ErrTooLarge},
		"interrupted":       {Submission{ID: "job", Program: program, Input: makeInterruptedReader(10), InputSize: -1}, io.ErrUnexpectedEOF},
		"interrupted large": {Submission{ID: "job", Program: program, Input: makeInterruptedReader(1 << 20), InputSize: -1}, io.ErrUnexpectedEOF},
	} {
		if _, _, err := node.Submit(t.Context(), test.submission); !errors.Is(err, test.expected) {
			t.Errorf("%s: Submit = %v; expected %v", name, err, test.expected)
		}
	}
	if answer, err := node.Get(t.Context(), "job", 0); err != nil || answer.State != model.StateNotFound {
		t.Errorf("Get after the refusals = %+v, %v", answer, err)
	}
	if _, err := node.PutProgram(t.Context(), strings.NewReader("#!/bin/sh")); !errors.Is(err, ErrInvalidModule) {
		t.Errorf("PutProgram of a script = %v", err)
	}
	if _, err := node.PutProgram(t.Context(), bytes.NewReader(oversized)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("PutProgram of %d bytes = %v", len(oversized), err)
	}
	requireNoError(t, node.Close())
	if _, err := node.Get(t.Context(), "job", 0); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close = %v", err)
	}
}

func TestOnlyAValidModuleIsAProgram(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	program := putProgram(t, mesh.nodes[0], "checksum")
	input := make([]byte, model.MaxInlineSize+1)
	_, _, err := mesh.nodes[0].Submit(t.Context(), makeSubmission("input", program, input))
	requireNoError(t, err)
	// Its structure is valid, so it is stored before the compiler refuses it.
	refused := strings.Replace(zeroWriterModule, "fd_write", "fd_wrote", 1)
	if _, err := mesh.nodes[0].PutProgram(t.Context(), strings.NewReader(refused)); !errors.Is(err, ErrInvalidModule) {
		t.Fatalf("PutProgram of a module with an unknown import = %v", err)
	}
	checkRefusals := func() {
		for _, content := range [][]byte{input, []byte(refused)} {
			if answer, _, err := mesh.nodes[0].Submit(t.Context(), makeSubmission("job", model.MakeBlobRef(content).Digest, nil)); !errors.Is(err, ErrUnknownProgram) {
				t.Errorf("Submit with a blob of %d bytes as its program = %+v, %v; expected ErrUnknownProgram", len(content), answer, err)
			}
		}
	}
	checkRefusals()
	mesh.nodes[0] = mesh.startNode(mesh.stopNode(0))
	mesh.waitUntilReady()
	checkRefusals()

	answer, _, err := mesh.nodes[0].Submit(t.Context(), makeSubmission("job", program, nil))
	requireNoError(t, err)
	if output := readOutput(t, mesh.nodes[0], answer); !bytes.Equal(output, programs.ComputeChecksumOutput(nil)) {
		t.Errorf("the ID of the refused submissions has the output %q", output)
	}
}

func TestInputSizesAroundTheInlineLimit(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	program := putProgram(t, node, "checksum")
	for index, size := range []int{0, 1, model.MaxInlineSize, model.MaxInlineSize + 1} {
		input := bytes.Repeat([]byte{byte(index)}, size)
		for _, declaredSize := range []int64{-1, int64(size)} {
			submission := makeSubmission(strings.Repeat("x", index+1), program, input)
			submission.InputSize = declaredSize
			answer, spec, err := node.Submit(t.Context(), submission)
			requireNoError(t, err)
			if output := readOutput(t, node, answer); answer.Spec != spec || !bytes.Equal(output, programs.ComputeChecksumOutput(input)) {
				t.Errorf("size %d declared as %d: answer %+v", size, declaredSize, answer)
			}
		}
	}
}

func TestFullDiskRefusesJobsUntilGarbageIsCollected(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	outcomes := commitJobs(t, mesh.nodes[0], "job", 3)
	config := mesh.stopNode(0)
	config.DiskBudget = minDiskBudget
	node := mesh.startNode(config)
	mesh.nodes[0] = node
	mesh.waitUntilReady()

	d := node.driver.Load()
	// A full disk would refuse the program, or collect it.
	program := putProgram(t, node, "checksum")
	unpins := []func(){d.blobs.Pin(model.BlobRef{Digest: program})}
	for index := range minDiskBudget / model.MaxPayloadSize {
		content := bytes.Repeat([]byte{byte(index)}, model.MaxPayloadSize)
		unpins = append(unpins, d.blobs.Pin(model.MakeBlobRef(content)))
		_, err := d.blobs.Put(bytes.NewReader(content), model.MaxPayloadSize)
		requireNoError(t, err)
	}
	d.disk.expire()
	if _, _, err := node.Submit(t.Context(), makeSubmission("large", program, make([]byte, 1<<20))); !errors.Is(err, ErrDiskFull) {
		t.Errorf("Submit of a large input = %v; expected ErrDiskFull", err)
	}
	if answer, _, err := node.Submit(t.Context(), makeSubmission("small", program, nil)); err != nil || answer.Cause != model.CauseDiskFull {
		t.Errorf("Submit of a small input = %+v, %v; expected CauseDiskFull", answer, err)
	}
	mesh.checkOutcomes(outcomes)

	for _, unpin := range unpins {
		unpin()
	}
	waitUntil(t, func() string {
		if !node.GetStatus().HasDiskSpace {
			return "the unreferenced blobs still fill the budget"
		}
		return ""
	})
	commitJobs(t, node, "after", 1)
}

func TestBufferedInputsAreBounded(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	program := putProgram(t, node, "checksum")
	const freeSize = 100
	node.requestInputSize.Add(maxRequestInputSize - freeSize)
	for index, inputSize := range []int{freeSize + 1, freeSize, freeSize} {
		submission := Submission{ID: strconv.Itoa(index), Program: program, Input: bytes.NewReader(make([]byte, inputSize)), InputSize: int64(inputSize)}
		answer, _, err := node.Submit(t.Context(), submission)
		requireNoError(t, err)
		if isRefused := answer.Cause == model.CauseOverloaded; isRefused != (inputSize > freeSize) {
			t.Errorf("submission %d of %d bytes has cause %v, with %d bytes free", index, inputSize, answer.Cause, freeSize)
		}
	}
	if refusals := node.GetStatus().Refusals; refusals["memory_limit"] != 1 {
		t.Errorf("Refusals is %v; expected one memory_limit", refusals)
	}
}

func TestEndedContextCancelsItsRequest(t *testing.T) {
	d := &driver{node: &Node{}, context: t.Context()}
	d.loop = startEventLoop(runFunctions, true)
	defer d.loop.stop()
	ctx, endContext := context.WithCancel(t.Context())
	defer endContext()
	startCount, cancelCount := 0, 0
	for range 2 { // The context ends during the first request, and before the second.
		_, err := d.requestAnswer(ctx, 0, func(func(model.Answer)) func() {
			startCount++
			endContext()
			return func() { cancelCount++ }
		})
		if !errors.Is(err, context.Canceled) || startCount != 1 || cancelCount != 1 {
			t.Fatalf("requestAnswer = %v after %d starts and %d cancellations; expected context.Canceled, 1 and 1", err, startCount, cancelCount)
		}
	}
}
