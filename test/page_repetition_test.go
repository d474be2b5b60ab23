//go:build linux

package test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// writeTimeZone writes a TZif file with one offset and no transitions, and returns its path.
func writeTimeZone(t *testing.T, directory string, offsetHours int) string {
	return writeZoneFile(t, directory, time.Duration(offsetHours)*time.Hour)
}

func writeZoneFile(t *testing.T, directory string, offset time.Duration) string {
	content, err := binary.Append([]byte("TZif"+strings.Repeat("\x00", 32)), binary.BigEndian, []int32{1, 4, int32(offset.Seconds())})
	requireNoError(t, err)
	return writeFile(t, directory, "zone", string(content)+"\x00\x00TST\x00")
}

func TestWebPageKeepsTheDayOfSubmit(t *testing.T) {
	t.Parallel()
	directory, offsetHours := t.TempDir(), (34-time.Now().UTC().Hour())%24-12 // the node's hour is 22
	cluster, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: []string{"TZ=" + writeTimeZone(t, directory, offsetHours)}})
	u, node := users[0], cluster.ListNodes()[0]
	day := time.Now().UTC().Add(time.Duration(offsetHours) * time.Hour)
	page, proxy := openPageThroughProxy(t, u)
	proxy.setFault("/v1/sheets", dropRequest)
	page.submitFile("quarry.csv", "", formatSheet("Quarry", 7))
	page.submitFile("hilltop.csv", "", formatSheet("Hilltop", 500))
	page.waitForText(newestCard, "trying again")
	id, _ := u.sendFile(0, "hilltop.csv", formatSheet("Hilltop", 500), "submit", "tally")
	u.sendFile(0, "hilltop.csv", formatSheet("Hilltop", 50), "correct", id)
	requireNoError(t, node.Shutdown())

	page.runScript(`const now = Date.now; Date.now = () => now() + 4 * 3600_000`)
	page.submitFile("night.csv", "", formatSheet("Riverside", 3))
	page.waitForState("its day was unknown at Submit")
	page.waitForStoredUploads(`uploads.length === 3`)
	page.runActions(chromedp.Navigate("about:blank"))
	writeTimeZone(t, directory, offsetHours+4)
	requireNoError(t, cluster.StartNode(t.Context(), node))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	proxy.connectNode(u)
	proxy.setFault("/v1/sheets", nil)
	page.runActions(chromedp.Navigate(proxy.origin))
	page.waitForText("#uploads > :last-child .state", "Counted for "+day.Format(time.DateOnly))
	page.waitForText("#uploads > :nth-child(2) .state", "Already sent, and not counted")
	page.runActions(chromedp.SetValue(newestCard+" input", day.AddDate(0, 0, 1).Format(time.DateOnly)))
	page.pressButton("Count it for this day")
	page.waitForState("Counted for")
	u.requireSum(0, "57", day.Format(time.DateOnly))
}

func TestWebPageRepeatsNoWithdrawnCorrection(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page, proxy := openPageThroughProxy(t, u)
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 100))
	page.waitForState("Counted for")
	proxy.setFault("/v1/sheets", dropResponse)
	page.sendCorrection(formatSheet("Hilltop", 9000))
	page.waitForText("#uploads > :last-child .state", "No longer counted")
	page.runActions(chromedp.Navigate("about:blank"))
	for _, sheet := range decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Sheets {
		if sheet.State == client.SheetCounted {
			u.runCeres(7, "undo", sheet.ID)
			u.runCeres(0, "withdraw", sheet.ID)
		}
	}
	proxy.setFault("/v1/sheets", nil)
	page.runActions(chromedp.Navigate(proxy.origin))
	page.waitForState("withdrawn")
	u.requireSum(0, "100")
}

func TestWebPageSendsNoRemovedOutboxEntry(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	page, proxy := openPageThroughProxy(t, u)
	isolateNode(t, cluster, cluster.ListNodes()[0])
	page.submitFile("wrong.csv", "", formatSheet("Hilltop", 9000))
	page.waitForStoredUploads(`uploads[0].result.state === "queued"`)
	// The storage is full once it has the next file, so it cannot record that the node has queued that.
	page.runScript(`const put = IDBObjectStore.prototype.put;
		IDBObjectStore.prototype.put = function (upload) { if (upload.result) throw new DOMException("", "QuotaExceededError"); return put.call(this, upload) }`)
	page.submitFile("unrecorded.csv", "", formatSheet("Quarry", 800))
	page.waitForText("#storage-error", "cannot keep the list")
	page.waitForState("queued, not saved")
	page.waitForStoredUploads(`uploads.length === 1`)
	page.runActions(chromedp.Navigate("about:blank"))
	for _, entry := range decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries {
		u.runCeres(0, "outbox", "--remove", entry.ID)
	}
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	page.runActions(chromedp.Navigate(proxy.origin))
	page.waitForState("it was removed from the node's outbox")
	page.pressButton("Day's sum")
	page.waitForText("#sum-state", "has no sheets as of")
}

func TestWebPageStoresTheFilesThatFit(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	proxy.setFault("/v1/jobs", dropRequest)
	page.runScript(`const put = IDBObjectStore.prototype.put;
		IDBObjectStore.prototype.put = function (upload) { if (upload.content?.size > 100) queueMicrotask(() => this.transaction.abort()); return put.call(this, upload) }`)
	page.submitPaths("checksum", writeFiles(t, 3, ".txt", func(index int) string { return strings.Repeat("x", []int{1, 1000, 2}[index]) })...)
	page.waitForText("#storage-error", "Leave the page open")
	page.waitForStoredUploads(`uploads.length === 2`)
	proxy.setFault("/v1/jobs", nil)
	page.waitForText("#progress", "3 of 3 done")
}

func TestWebPageRepeatsRequestsWithTheirFirstContent(t *testing.T) {
	t.Parallel()
	u, directory := startSingleNode(t), t.TempDir()
	page, proxy := openPageThroughProxy(t, u)
	proxy.setFault("/v1/shared/roads", dropResponse)
	proxy.setFault("/v1/jobs/", dropResponse)
	page.enterTrip()
	page.runActions(chromedp.Click("#publish-form summary"), chromedp.SetValue("#publish-name", "roads"),
		chromedp.SetUploadFiles("#publish-file", []string{writeFile(t, directory, "old.osm", makeGridMap(3))}))
	page.pressButton("Publish")
	page.waitForText("#publish-state", "does not answer")
	page.runScript(`document.querySelector("#job-id").value = "trip"`)
	page.pressButton("Submit")
	page.waitForText(newestCard, "trying again")

	u.runCeres(0, "shared", "roads")
	u.runCeres(0, "publish", "roads", writeFile(t, directory, "new.osm", makeGridMap(4)))
	proxy.setFault("/v1/shared/roads", nil)
	proxy.setFault("/v1/jobs/", nil)
	page.waitForState("Committed")
	page.pressButton("Publish")
	page.waitForText("#publish-state", "was published as roads, and a later version has replaced it")
}
