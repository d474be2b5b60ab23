package node

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/protocol/model"
)

// setFreeSize replaces the measurements of the disk for an hour.
func (m *diskMonitor) setFreeSize(freeSize int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measuredAt, m.reserve, m.freeSize, m.physicalFreeSize = time.Now().Add(time.Hour), maxDiskReserve, freeSize, freeSize
}

func TestOutputsStayWithinHalfOfTheReserve(t *testing.T) {
	t.Parallel()
	d := startMesh(t, 1).nodes[0].driver.Load()
	d.disk.setFreeSize(150_000 - maxDiskReserve/2)
	release, err := d.disk.claimExecution(t.Context())
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := d.disk.claimExecution(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second execution got %v; expected it to wait", err)
	}
	release()
	for index, expectedErr := range []error{nil, ErrDiskFull} {
		content := bytes.Repeat([]byte{byte(index)}, 100_000)
		result := &sandbox.Result{OutputRef: model.MakeBlobRef(content), OutputPath: filepath.Join(d.blobs.GetTemporaryDirectory(), "output")}
		requireNoError(t, os.WriteFile(result.OutputPath, content, 0o600))
		err := d.storeOutput(result)
		if _, statErr := os.Stat(result.OutputPath); !errors.Is(err, expectedErr) || statErr == nil {
			t.Errorf("storeOutput returned %v, and Stat %v; expected %v and no temporary file", err, statErr, expectedErr)
		}
	}
}

func TestFullDiskReadsAnOutputOfAnotherDevice(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 2)
	content := bytes.Repeat([]byte("output"), 20_000)
	ref, err := mesh.nodes[0].driver.Load().blobs.Put(bytes.NewReader(content), model.MaxOutputSize)
	requireNoError(t, err)
	reader := mesh.nodes[1].driver.Load()
	reader.disk.setFreeSize(-maxDiskReserve)
	answer := model.Answer{State: model.StateCommitted, Outcome: &model.Outcome{OutputRef: ref}}
	for _, member := range mesh.nodes[1].GetView().Members {
		answer.Holders = append(answer.Holders, member.Peer)
	}
	if output := readOutput(t, mesh.nodes[1], answer); !bytes.Equal(output, content) || reader.blobs.Has(ref) {
		t.Errorf("read %d bytes, and Has is %t; expected the output and no file", len(output), reader.blobs.Has(ref))
	}

	// Stalled clients hold all of the memory, and the disk is only low.
	requireNoError(t, mesh.nodes[1].outputMemory.Acquire(t.Context(), maxBufferedOutputSize))
	reader.disk.setFreeSize(1)
	ctx, cancel := context.WithTimeout(t.Context(), outputMemoryTimeout)
	defer cancel()
	output, err := mesh.nodes[1].OpenOutput(ctx, &answer)
	requireNoError(t, err)
	requireNoError(t, output.Close())
}

func TestFailedBlobWriteIsReportedUntilWritesSucceed(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	d, directory := node.driver.Load(), node.directory.GetPath(datadir.BlobsName)
	requireNoError(t, errors.Join(os.Rename(directory, directory+".moved"), os.WriteFile(directory, nil, 0o600)))
	for _, isFailing := range []bool{true, false} {
		waitUntil(t, func() string {
			_, err := d.blobs.Put(bytes.NewReader([]byte("blob")), model.MaxOutputSize)
			if status := node.GetStatus(); (err != nil) != isFailing || (status.BlobWriteFailure != nil) != isFailing || status.HasDiskSpace == isFailing {
				return "the status does not follow the blob directory"
			}
			return ""
		})
		if isFailing {
			requireNoError(t, os.Remove(directory))
		}
	}
}
