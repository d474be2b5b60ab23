//go:build linux

package test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func refuseRequest(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, `{"error": {"message": "overloaded"}}`, http.StatusTooManyRequests)
}

func TestWebPageRestoresNoSheetThatWasWithdrawnWhileItsCorrectionWaited(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page, proxy := openPageThroughProxy(t, u)
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 500))
	page.waitForState("Counted for")
	proxy.setFault("/v1/sheets", dropRequest)
	page.sendCorrection(formatSheet("Hilltop", 48000))
	page.waitForText(newestCard, "trying again")
	page.runActions(chromedp.Navigate("about:blank"))
	id, _ := u.sendFile(7, "recount.csv", formatSheet("Hilltop", 48000), "submit", "tally")
	u.runCeres(0, "withdraw", id)
	proxy.setFault("/v1/sheets", nil)
	page.runActions(chromedp.Navigate(proxy.origin))
	page.waitForStoredUploads(`uploads[1].result !== undefined`)
	page.waitForText("#uploads > :last-child .state", "Counted for")
	sum := decodeJSON[client.Sum](t, u.runCeres(7, "sum", "--json").stdout)
	requireEqual(t, sum.Items[0].Quantity, "500")
}

func TestWebPageAcceptsAQueuedJobAfterItsSharedInputChanged(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.withStdin(makeGridMap(3)).runCeres(0, "publish", "roads", "-")
	page, proxy := openPageThroughProxy(t, u)
	page.enterTrip()
	page.waitForText("#shared-list", "roads")
	proxy.setFault("/v1/shared", dropRequest) // the page then names the input, not its digest
	proxy.setFault("/v1/jobs/", refuseRequest)
	page.runScript(`document.querySelector("#job-id").value = "trip"`)
	page.pressButton("Submit")
	page.waitForState("queued, not saved")
	waitUntil(t, "the outbox is empty", func() bool {
		return len(decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries) == 0
	})
	u.withStdin(makeGridMap(4)).runCeres(0, "publish", "roads", "-")
	proxy.setFault("/v1/jobs/", nil)
	page.waitForState("Committed.")
}

func TestWebPageFindsAQueuedCorrectionWhoseTargetIsLost(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page, proxy := openPageThroughProxy(t, u)
	proxy.setFault("/v1/sheets", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("queue") != "true" {
			refuseRequest(node, writer, request)
			return
		}
		node.ServeHTTP(writer, request)
	})
	proxy.setFault("/v1/outbox", dropRequest)
	page.runScript(`import("/uploads.js").then(({addUpload}) => addUpload({program: "tally", name: "recount.csv",
		content: new Blob(["site,item,quantity\nHilltop,Rice,5\n"]), answers: {replaces: "tally/2020-01-08/stock.csv@000000000000"}}))`)
	page.waitForState("queued, not saved")
	var entries []client.OutboxEntry
	waitUntil(t, "the correction is saved", func() bool {
		entries = decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries
		return len(entries) == 1 && entries[0].State == client.StateRejected
	})
	u.runCeres(0, "confirm", entries[0].ID)
	waitUntil(t, "the outbox is empty", func() bool {
		return len(decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries) == 0
	})
	proxy.setFault("/v1/outbox", nil)
	page.waitForState("Counted for 2020-01-08")
}

func TestWebPageRepeatsNoRemovedEntryAfterALostResponse(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	page, proxy := openPageThroughProxy(t, u)
	isolateNode(t, cluster, cluster.ListNodes()[0])
	var isQueued atomic.Bool
	proxy.setFault("/v1/sheets", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("queue") != "true" {
			node.ServeHTTP(writer, request)
			return
		}
		if !isQueued.Load() {
			node.ServeHTTP(httptest.NewRecorder(), request)
			isQueued.Store(true)
		}
		dropRequest(node, writer, request)
	})
	page.submitFile("wrong.csv", "", formatSheet("Hilltop", 9000))
	waitUntil(t, "the sheet is queued", isQueued.Load)
	page.runActions(chromedp.Navigate("about:blank"))
	u.runCeres(0, "outbox", "--remove", decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries[0].ID)
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	proxy.setFault("/v1/sheets", nil)
	page.runActions(chromedp.Navigate(proxy.origin))
	page.waitForState("removed from the node's outbox")
	u.runCeres(5, "sum")
	page.pressButton("Send it again")
	page.waitForState("Counted for")
}
