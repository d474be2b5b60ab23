package node

import (
	"context"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The blob exchange serves peers, and can find a corrupt blob, before the core exists.
func TestLostBlobBeforeTheCoreExistsIsIgnored(t *testing.T) {
	d := &driver{node: &Node{}, context: t.Context()}
	d.loop = startEventLoop(d.runBatch, true)
	d.restoreBlobs()
	d.loop.stop()
	if d.isStepAborted {
		t.Error("the step was aborted")
	}
}

// A Join from a replaced original would make its clone draw a new device ID too.
func TestNothingIsSentAfterACloneIsReported(t *testing.T) {
	d := startMesh(t, 1).nodes[0].driver.Load()
	results := make(chan uint64, 1)
	d.loop.post(func() {
		sentCount := d.node.counters.sent.counts.makeMap()["ViewRequest"]
		host{d}.OnDeviceCloned()
		host{d}.Send(&model.Peer{Address: d.getAddress()}, wire.Envelope{Message: &wire.ViewRequest{}})
		results <- d.node.counters.sent.counts.makeMap()["ViewRequest"] - sentCount
	})
	if sentCount := <-results; sentCount != 0 {
		t.Errorf("sent %d messages after %v; expected 0", sentCount, context.Cause(d.context))
	}
}

func TestDirectoryKeepsTheReportOfAForkUntilTheNextStart(t *testing.T) {
	mesh := startMesh(t, 1)
	host{mesh.nodes[0].driver.Load()}.OnForkReported()
	config := mesh.stopNode(0)
	if !ListReplicas(config.DataDirectory)[0].HasForkReport {
		t.Error("HasForkReport is false after the node has stopped; expected true")
	}
	mesh.nodes[0] = mesh.startNode(config)
	if ListReplicas(config.DataDirectory)[0].HasForkReport {
		t.Error("HasForkReport is true after a restart; expected false")
	}
}

func TestResolvedForkLeavesNoReport(t *testing.T) {
	mesh := startMesh(t, 1)
	nodeHost := host{mesh.nodes[0].driver.Load()}
	nodeHost.OnForkReported()
	nodeHost.OnForkResolved()
	if ListReplicas(mesh.stopNode(0).DataDirectory)[0].HasForkReport {
		t.Error("HasForkReport is true after OnForkResolved; expected false")
	}
}

func TestPauseSurvivesARestart(t *testing.T) {
	mesh := startMesh(t, 1)
	for _, expected := range []bool{false, true} {
		requireNoError(t, mesh.nodes[0].SetAcceptingJobs(expected))
		mesh.nodes[0] = mesh.startNode(mesh.stopNode(0))
		if actual := mesh.nodes[0].GetStatus().IsAcceptingJobs; actual != expected {
			t.Errorf("IsAcceptingJobs is %t after a restart; expected %t", actual, expected)
		}
	}
}
