//go:build linux

package test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// stallRequests forwards one request for each value of permits, and all once it is closed.
func stallRequests(permits <-chan struct{}) linkFault {
	return func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		select {
		case <-permits:
			node.ServeHTTP(writer, request)
		case <-request.Context().Done():
		}
	}
}

func TestWebPageStoresTheFormBeforeSubmitWaits(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	permits := make(chan struct{})
	proxy.setFault("/v1/today", stallRequests(permits))
	page.runScript(`const now = Date.now; Date.now = () => now() + 24 * 3600_000; AbortSignal.timeout = () => undefined`)
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 500))
	page.runScript(`document.querySelector("#delivery").click()`)
	page.submitFile("waybill.csv", "", formatSheet("Quarry", 40))
	page.waitForStoredUploads(`uploads.length === 2`)
	close(permits)
	page.waitForText("#progress", "2 of 2 done")
	page.waitForText(newestCard+" .origin", "Quarry · delivery")
	page.waitForText("#uploads > :last-child .origin", "Hilltop · stock count")
}

func TestWebPageRereadsASheetWithItsOwnID(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page, proxy := openPageThroughProxy(t, u)
	var readCount atomic.Int32
	proxy.setFault("/v1/sheets/", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		node.ServeHTTP(writer, request)
		readCount.Add(1)
	})
	page.submitFile("stock.csv", "hilltop-1", formatSheet("Hilltop", 9000))
	waitUntil(t, "the card is refreshed once", func() bool { return readCount.Load() >= 2 })
	u.runCeres(0, "assign", "2020-01-08", "hilltop-1")
	page.waitForState("Counted for 2020-01-08")
	page.pressButton("Withdraw")
	page.waitForState("it was withdrawn")
}

func TestWebPageRoutesWithoutDownloadingAnyPublishedFile(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	for name, content := range map[string]string{"roads": makeGridMap(3), "closures": formatFlood("2.001,1"), "survey": strings.Repeat("x", 2_100_000)} {
		u.withStdin(content).runCeres(0, "publish", name, "-")
	}
	page := openPage(t, u)
	page.runScript(`window.originalFetch = fetch;
		window.fetch = (path, options) => (path.startsWith("/v1/shared/") ? Promise.reject(new TypeError()) : originalFetch(path, options))`)
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "445\u00a0m from A to B")
}

func TestWebPageRepairsDamagedOutboxEntries(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u, node := users[0], cluster.ListNodes()[0]
	page, proxy := openPageThroughProxy(t, u)
	isolateNode(t, cluster, node)
	for _, site := range []string{"Hilltop", "Quarry", "Riverside"} {
		page.submitFile(site+".csv", "", formatSheet(site, 100))
	}
	page.waitForText("#progress", "3 queued on the node")
	node.Kill()
	paths, err := filepath.Glob(filepath.Join(u.dataDirectory, "outbox", "*.job"))
	requireNoError(t, err)
	requireEqual(t, len(paths), 3)
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	writeFile(t, filepath.Dir(paths[0]), filepath.Base(paths[0]), string(bytes.ReplaceAll(content, []byte("Rice"), []byte("Ricf"))))
	requireNoError(t, os.Truncate(paths[1], 0))
	requireNoError(t, os.Remove(paths[2]))
	requireNoError(t, cluster.StartNode(t.Context(), node))
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	proxy.connectNode(u)
	page.waitForStoredUploads(`uploads.map(({result}) => result.state).sort().join() === "counted,counted,refused"`)
	page.runActions(chromedp.Reload())
	page.pressButton("Send it again")
	page.waitForStoredUploads(`uploads.every(({result}) => result.state === "counted")`)
}

func TestWebPageShowsNoRemovedCorrectionAsCounted(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.sendFile(0, "right.csv", formatSheet("Quarry", 500), "run", "tally")
	page := openPage(t, u)
	page.submitFile("wrong.csv", "", formatSheet("Hilltop", 500))
	page.waitForState("Counted for")
	isolateNode(t, cluster, cluster.ListNodes()[0])
	page.sendCorrection(formatSheet("Quarry", 500))
	page.waitForState("queued, not saved")
	u.runCeres(0, "outbox", "--remove", decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries[0].ID)
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	page.waitForState("it was removed from the node's outbox")
}

func TestWebPageAcceptsAQueuedJobAfterItsProgramChanged(t *testing.T) {
	t.Parallel()
	u, module := startSingleNode(t), loadModule(t, "checksum")
	u.withStdin(module).runCeres(0, "publish", "digest", "-")
	page, proxy := openPageThroughProxy(t, u)
	proxy.setFault("/v1/jobs/", func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error": {"message": "overloaded"}}`, http.StatusTooManyRequests)
	})
	page.waitForText("#program", "digest: published")
	page.runActions(chromedp.SetValue("#program", "digest"))
	page.submitFile("input.txt", "own-1", "input")
	page.waitForState("queued, not saved")
	const customSection = "\x00\x02\x01x"
	u.withStdin(module+customSection).runCeres(0, "publish", "digest", "-")
	proxy.setFault("/v1/jobs/", nil)
	page.waitForState("Committed.")
}
