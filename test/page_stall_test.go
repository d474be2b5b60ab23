//go:build linux

package test

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func TestWebPageNamesAChangedFileOfARoute(t *testing.T) {
	t.Parallel()
	page, directory := openPage(t, startSingleNode(t)), t.TempDir()
	roads, floods := writeFile(t, directory, "roads.osm", makeGridMap(3)), writeFile(t, directory, "floods.geojson", formatFlood("2.001,1.002"))
	page.enterTrip()
	page.submitPaths("route", roads, floods)
	page.waitForText(newestCard+" h3", "from A to B")
	writeFile(t, directory, "floods.geojson", formatFlood("2.001,1"))
	requireNoError(t, os.Chtimes(floods, time.Time{}, time.Now().Add(time.Hour)))
	page.pressButton("Submit")
	page.waitForText("#form-error", "floods.geojson has changed")
	page.waitForCondition(`document.querySelector("#uploads").children.length === 1`)
}

func TestWebPageRetriesAStalledReadOfPhotoScores(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	page.runScript(`window.controllers = [];
		AbortSignal.timeout = () => controllers[controllers.push(new AbortController()) - 1].signal`)
	var isStalled atomic.Bool
	proxy.setFault("/v1/jobs//output", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if isStalled.Swap(true) {
			node.ServeHTTP(writer, request)
			return
		}
		<-request.Context().Done()
	})
	page.submitPaths("triage", writeFile(t, t.TempDir(), "river.jpg", loadSample(t, "triage")))
	waitUntil(t, "the page reads the scores", isStalled.Load)
	page.runScript("controllers.forEach(controller => controller.abort())")
	page.pressButton("Photos")
	page.waitForText("#ranking", "river.jpg")
}

func TestWebPageRefusesAnUnstoredRouteWhoseFileChanges(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	proxy.setFault("/v1/jobs", dropRequest)
	page.runScript(`void (IDBObjectStore.prototype.put = () => { throw new Error("the storage is full") })`)
	directory := t.TempDir()
	roads, floods := writeFile(t, directory, "roads.osm", makeGridMap(3)), writeFile(t, directory, "floods.geojson", formatFlood("2.001,1.002"))
	page.enterTrip()
	page.submitPaths("route", roads, floods)
	page.waitForText("#storage-error", "Leave the page open")
	page.waitForText(newestCard, "trying again")
	requireNoError(t, os.Chtimes(floods, time.Time{}, time.Now().Add(time.Hour)))
	page.waitForText(newestCard, "could not be read")
}
