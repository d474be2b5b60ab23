//go:build linux

package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// readSumTime returns the "as of" time of the displayed sum. Times in the layout time.DateTime sort as strings.
func (b browser) readSumTime() string {
	b.t.Helper()
	state, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("#sum-state").textContent`))
	_, asOf, _ := strings.Cut(strings.TrimSuffix(state, "."), "is complete as of ")
	if _, parseErr := time.Parse(time.DateTime, asOf); err != nil || parseErr != nil {
		b.t.Fatalf("#sum-state is %q, %v; expected a complete sum with its time", state, err)
	}
	return asOf
}

func TestWebPageDatesAStalledSum(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	readNodeTime := func() string {
		return decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).AsOf.Format(time.DateTime)
	}
	id, _ := u.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "submit", "tally")
	page, proxy := openPageThroughProxy(t, u)
	page.runScript(`AbortSignal.timeout = () => undefined`) // a timeout would remove the sum on a slow machine
	startTime := readNodeTime()
	page.pressButton("Day's sum")
	page.waitForText("#sum-state", "is complete as of")

	stallEnd := make(chan struct{})
	var isStalled atomic.Bool
	proxy.setFault("/v1/sum", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		isStalled.Store(true)
		stallRequests(stallEnd)(node, writer, request)
	})
	waitUntil(t, "a refresh of the sum is stalled", isStalled.Load)
	stalledTime := page.readSumTime()
	if nodeTime := readNodeTime(); stalledTime < startTime || stalledTime > nodeTime {
		t.Fatalf("the sum is as of %s; expected a time from %s to %s", stalledTime, startTime, nodeTime)
	}
	waitUntil(t, "the node's time is after "+stalledTime, func() bool { return readNodeTime() > stalledTime })
	correctionTime := readNodeTime()
	u.sendFile(0, "stock.csv", formatSheet("Hilltop", 10), "correct", id)
	page.waitForText("#sum-items", "Rice100 kg")
	page.checkLayout("outdated-sum")
	if asOf := page.readSumTime(); asOf != stalledTime {
		t.Errorf("the stalled sum is as of %s; expected %s, which precedes the correction", asOf, stalledTime)
	}

	close(stallEnd)
	page.waitForText("#sum-items", "Rice10 kg")
	if asOf, nodeTime := page.readSumTime(), readNodeTime(); asOf < correctionTime || asOf > nodeTime {
		t.Errorf("the corrected sum is as of %s; expected a time from %s to %s", asOf, correctionTime, nodeTime)
	}
	u.sendFile(0, "quarry.csv", formatSheet("Quarry", 5), "submit", "tally")
	page.waitForText("#sum-items", "Rice15 kg")
	page.waitForText("#sum-state", "is complete")
}

func TestWebPageShowsNoUnreadableSheetAsCounted(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 100))
	page.waitForState("Counted for")
	proxy.setFault("/v1/sheets/", dropRequest)
	page.waitForState("Its current state is unknown")
	proxy.setFault("/v1/sheets/", nil)
	page.waitForState("Counted for")
}

func TestWebPageRechecksTheMapsOfAnOpenRoute(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.withStdin(makeGridMap(3)).runCeres(0, "publish", "roads", "-")
	page, proxy := openPageThroughProxy(t, u)
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "222\u00a0m from A to B")
	proxy.setFault("/v1/shared", dropRequest)
	page.runActions(chromedp.Reload())
	page.waitForText(newestCard+" details", "The published maps cannot be checked now")
	proxy.setFault("/v1/shared", nil)
	page.waitForCondition(`document.querySelector(".map-warning").hidden`)
	u.withStdin(formatFlood("2.001,1")).runCeres(0, "publish", "floods", "-", "--role", "closures")
	page.waitForText(newestCard+" .map-warning", "without the latest closures.")
	u.withStdin(makeGridMap(4)).runCeres(0, "publish", "roads", "-")
	page.waitForText(newestCard+" .map-warning", "without the latest published version of: roads.")
}

func TestWebPageRoutesOverLayersWithoutAFileName(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	for name, content := range map[string]string{"district": makeGridMap(3), "closures": formatFlood("2.001,1"), "roster": `{"crews": 3}`} {
		u.withStdin(content).runCeres(0, "publish", name, "-")
	}
	page := openPage(t, u)
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "445\u00a0m from A to B")
	page.waitForCondition(`!document.querySelector("#shared-list [value=roster]").checked`)
}

func TestWebPageSaysWhatACutOffNodeCannotKnow(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[0].sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	isolateNode(t, cluster, cluster.ListNodes()[0])
	t.Run("find", func(t *testing.T) {
		page := openPage(t, users[0])
		page.runActions(chromedp.SendKeys("#lookup-id", "stock.csv\r"))
		page.waitForText("#lookup-state", "cannot search now")
		page.waitForCondition(`document.querySelector("#uploads").children.length === 0`)
	})
	t.Run("route", func(t *testing.T) {
		page := openPage(t, users[0])
		page.enterTrip()
		page.pressButton("Submit")
		page.waitForText("#form-error", "The published maps cannot be read now")
	})
	t.Run("devices", func(t *testing.T) {
		page := openPage(t, users[0])
		page.pressButton("Mesh")
		page.waitForText("#majority", "No")
		page.waitForText("#member-count", "unknown")
		page.waitForCondition(`document.querySelector("#mesh table") === null`)
	})
}

func TestWebPageIsNotHealthyWithALostDevice(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 4, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[0].sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	page := openPage(t, users[0])
	page.waitForText("#health", "Healthy")
	isolateNode(t, cluster, cluster.ListNodes()[3])
	users[3].enqueueSheet("Quarry")
	cluster.ListNodes()[3].Kill()
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	joiners, err := cluster.CreateNodes(1)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	page.runActions(chromedp.Reload())
	page.waitForText("#health", "Devices lost: 1")
	page.pressButton("Day's sum")
	page.waitForText("#sum-state", "incomplete (unreachable devices: 1)")
}

func TestWebPageClearsTheFiguresOfAStoppedNode(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	page := openPage(t, users[0])
	page.pressButton("Mesh")
	page.waitForText("#majority", "Yes")
	cluster.ListNodes()[0].Kill()
	page.waitForText("#majority", "unknown")
	page.waitForText("#member-count", "unknown")
	page.checkLayout("stopped-node")
}
