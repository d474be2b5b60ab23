//go:build linux

package test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"image"
	"image/jpeg"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

// openPage signs a new browser in at the node of u.
func openPage(t *testing.T, u user) browser {
	page := startBrowser(t)
	page.runActions(chromedp.EmulateViewport(360, 800), chromedp.Navigate(strings.TrimSpace(u.runCeres(0, "web").stdout)))
	page.waitForText("#today", "Sheets count in the sum of")
	return page
}

// offerChecksum adds the load program that the page hides, because it takes any input.
func (b browser) offerChecksum() {
	b.t.Helper()
	b.runScript(`document.querySelector("#program").append(new Option("checksum"))`)
}

func (b browser) submitPaths(program string, paths ...string) {
	b.t.Helper()
	if program == "checksum" {
		b.offerChecksum()
	}
	b.runActions(chromedp.SetValue("#program", program), chromedp.SetUploadFiles("#input", paths))
	b.pressButton("Submit")
}

// downloadFile presses a button, and returns the name and media type of the file that the page offers, and its content.
func (b browser) downloadFile(label string) (description, content string) {
	b.t.Helper()
	b.runActions(chromedp.Evaluate[chromedp.Void](`window.download = undefined;
		URL.createObjectURL = new Proxy(URL.createObjectURL, {apply: (create, _, [blob]) => create(window.lastBlob = blob)});
		void (HTMLAnchorElement.prototype.click = async function () { window.download = [this.download + " " + lastBlob.type, await lastBlob.text()] })`))
	b.pressButton(label)
	b.waitForCondition("window.download !== undefined")
	download, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string]("window.download"))
	requireNoError(b.t, err)
	return download[0], download[1]
}

func loadModule(t *testing.T, name string) string {
	module, err := programs.Load(name)
	requireNoError(t, err)
	return string(module)
}

func loadSample(t *testing.T, program string) string {
	sample, err := programs.LoadSample(program)
	requireNoError(t, err)
	return string(sample)
}

func TestWebPageRanksPhotosAfterANodeRestart(t *testing.T) {
	t.Parallel()
	// A browser keeps its list by origin, so the port must outlast the restart.
	listener, err := net.Listen("tcp", "127.0.77.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	cluster, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 2, NodeArguments: []string{"--web", listener.Addr().String()}})
	page, directory := openPage(t, users[0]), t.TempDir()
	sand := image.NewRGBA(image.Rect(0, 0, 640, 480))
	for index := range sand.Pix {
		sand.Pix[index] = []byte{200, 150, 90, 255}[index%4] - byte(index/4*7919%61)
	}
	var dryPhoto bytes.Buffer
	requireNoError(t, jpeg.Encode(&dryPhoto, sand, nil))

	cluster.ListNodes()[0].Kill()
	page.waitForText("#problems", "Check that this phone is on its Wi-Fi")
	page.submitPaths("triage",
		writeFile(t, directory, "=dry.jpg", dryPhoto.String()), writeFile(t, directory, "river & road.jpg", loadSample(t, "triage")),
		writeFile(t, directory, "notes.jpg", "text"), writeFile(t, directory, "huge.jpg", strings.Repeat("x", 8<<20-1)))
	page.waitForText("#progress", "0 of 4 done · 3 to send")
	page.waitForState(fmt.Sprintf("the input has 8.39 MB; the limit for triage is %v MB", float64((8<<20-len(loadModule(t, "triage")))/10_000)/100))
	page.waitForCondition(`document.querySelector("#uploads").textContent.split("trying again").length === 4`)
	page.checkLayout("offline")
	requireNoError(t, os.RemoveAll(directory))
	page.runActions(chromedp.Navigate("about:blank"))
	requireNoError(t, cluster.StartNode(t.Context(), cluster.ListNodes()[0]))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	page.runActions(chromedp.Navigate("https://" + listener.Addr().String()))
	page.waitForText("#progress", "2 of 3 done · 1 to check")
	page.runActions(chromedp.Reload(), chromedp.Click("#attention"), chromedp.SendKeys("#list-filter", "NOTES"))
	page.waitForState("No result: the job exited with code 1")
	page.waitForCondition(`document.querySelector("#uploads").children.length === 1`)

	page.pressButton("Photos")
	page.waitForText("#ranking > :first-child", "1. river & road.jpg")
	page.waitForText("#ranking > :first-child a", "-19.60610, 34.74020")
	page.waitForText("#ranking > :last-child", "No position")
	page.waitForCondition(`[...document.querySelectorAll("#ranking img")].every(image => image.naturalWidth === 640)`)
	page.checkLayout("photos")
	description, content := page.downloadFile("Download CSV")
	requireEqual(t, description, "photo-ranking.csv text/csv")
	requireContains(t, content, `2,"'=dry.jpg",0`)
	_, content = page.downloadFile("GPX")
	requireContains(t, content, `<wpt lat="-19.6061000" lon="34.7402000"><name>river &amp; road.jpg`)

	page.runActions(chromedp.Reload())
	page.pressButton("Remove from list and ranking")
	page.pressButton("Photos")
	page.waitForText("#photo-count", "Photos: 1,")
}

func TestWebPageDrawsARoute(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	page, directory := openPage(t, users[0]), t.TempDir()
	page.submitPaths("route", writeFile(t, directory, "camp-7.geojson", loadSample(t, "route")))
	page.waitForText(newestCard+" h3", "7.9 km from A to B (truck)")
	page.runActions(chromedp.Reload())
	page.waitForText(newestCard+" table", "West Road2.3 kmRidge Road3.9 kmEast Road1.8 km")
	page.waitForCondition(`[".road", ".route", ".blocked.line", ".blocked.area"].every(selector => document.querySelector(".map " + selector).getTotalLength() > 20)`)
	page.checkLayout("route")
	description, content := page.downloadFile("Download GPX")
	requireEqual(t, regexp.MustCompile(`\d{8}T\d{6}Z`).ReplaceAllString(description, "TIME"), "camp-7-route-TIME.gpx application/gpx+xml")
	requireContains(t, content, "closures: none</name>")
	var gpx struct {
		XMLName xml.Name `xml:"http://www.topografix.com/GPX/1/1 gpx"`
		Points  []struct {
			Latitude  float64 `xml:"lat,attr"`
			Longitude float64 `xml:"lon,attr"`
		} `xml:"trk>trkseg>trkpt"`
	}
	requireNoError(t, xml.Unmarshal([]byte(content), &gpx))
	requireEqual(t, fmt.Sprint(len(gpx.Points), gpx.Points[0]), "8 {-19.6102 34.7}")

	roads := writeFile(t, directory, "map.osm", `<?xml version="1.0"?><osm version="0.6">
		<node id="1" lat="-1" lon="2"/><node id="2" lat="-1" lon="2.01"/><node id="3" lat="-1.005" lon="2.005"/>
		<way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="primary"/><tag k="name" v="Direct"/></way>
		<way id="2"><nd ref="1"/><nd ref="3"/><nd ref="2"/><tag k="highway" v="primary"/><tag k="name" v="&lt;b>Detour {"/></way></osm>`)
	floods := writeFile(t, directory, "floods.geojson", `{"type":"Feature","properties":{"Flooded":"YES","name":"\"}"},"geometry":{"type":"Point","coordinates":[2.005,-1]}}`)
	page.runActions(chromedp.SetValue("#program", "route"), chromedp.SetValue("#start", "1,0° S; 2,0° E"), chromedp.SetValue("#end", "1,2,3"))
	page.submitPaths("route", roads, floods)
	page.waitForText("#form-error", `To is "1,2,3"`)
	page.runActions(chromedp.SetValue("#end", "-1, 2.01"), chromedp.SetValue("#profile", "foot"))
	page.pressButton("Submit")
	page.waitForText(newestCard+" table", "Distance<b>Detour {1.6 km")
	page.waitForText(newestCard+" h3", "(foot)")
	page.waitForCondition(`document.querySelector(".map .blocked.point") !== null`)
	page.checkLayout("trip")
}

func formatFlood(position string) string {
	return `{"type":"Feature","properties":{"flooded":true},"geometry":{"type":"Point","coordinates":[` + position + `]}}`
}

// enterTrip asks for a route along the first road of makeGridMap.
func (b browser) enterTrip() {
	b.t.Helper()
	b.runActions(chromedp.SetValue("#program", "route"), chromedp.SetValue("#start", "1, 2"), chromedp.SetValue("#end", "1, 2.002"))
}

func TestWebPageRoutesOverPublishedMaps(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	page, directory := openPage(t, users[0]), t.TempDir()
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText("#form-error", "Choose a file")
	page.runActions(chromedp.Click("#publish-form summary"), chromedp.SetValue("#publish-name", "district"),
		chromedp.SetUploadFiles("#publish-file", []string{writeFile(t, directory, "map.osm", makeGridMap(3))}))
	page.pressButton("Publish")
	page.waitForText("#publish-state", "map.osm is published as version 1 of district")
	// The form does not list these yet. Only the first is a map.
	users[1].runCeres(0, "publish", "floods", writeFile(t, directory, "today.txt", formatFlood("2.001,1")), "--role", "closures")
	users[1].runCeres(0, "publish", "roster", writeFile(t, directory, "roster.txt", "text"))
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "445\u00a0m from A to B")
	page.waitForText(newestCard+" .origin", users[0].getStatus().DeviceID[:8])
	page.checkLayout("published")
	id, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](`document.querySelector(".job-id").textContent`))
	requireNoError(t, err)

	users[1].runCeres(0, "publish", "floods", writeFile(t, directory, "later.txt", formatFlood("2.001,1.002")))
	otherPage := openPage(t, users[2])
	otherPage.addCard(chromedp.SendKeys("#lookup-id", id+"\r"))
	otherPage.waitForText(newestCard+" h2", "1, 2 to 1, 2.002")
	otherPage.waitForText(newestCard+" details", "without the latest closures.")
	otherPage.waitForText(newestCard+" table", "Route 3222")
	otherPage.waitForCondition(`document.querySelector(".map .blocked.point") !== null`)
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "222\u00a0m from A to B")
}

func TestWebPageRunsAPublishedProgram(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	directory := t.TempDir()
	users[0].runCeres(0, "publish", "planner", writeFile(t, directory, "planner.wasm", loadModule(t, "route")))
	users[0].runCeres(0, "publish", "roads", writeFile(t, directory, "map.osm", makeGridMap(3)))
	page := openPage(t, users[0])
	page.waitForText("#program", "planner: published")
	page.runActions(chromedp.SetValue("#program", "planner"), chromedp.Click("#shared-list input"), chromedp.SetValue("#arguments", "--from=1,2\n--to=1,2.001\n"))
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "111\u00a0m from A to B")
}

func TestWebPageShowsTheWholeMesh(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeArguments: []string{"--name", "<b>Clinic"}, NodeEnvironment: makeNoonEnvironment()})
	page := openPage(t, users[0])
	lostDevice := "<b>Clinic (" + users[2].getStatus().DeviceID[:8] + ")"
	users[2].sendFile(0, "hilltop.csv", formatSheet("Hilltop", 70), "run", "tally")
	page.pressButton("Mesh")
	page.waitForText("#mesh-sites", "<b>Clinic (here)303")
	for _, u := range users {
		u.runCeres(0, "pause")
	}
	users[1].withStdin("text").runCeres(0, "submit", "checksum", "-")
	page.waitForText("#mesh-backlog", "1")
	users[1].runCeres(0, "resume")
	page.waitForCondition(`parseFloat(document.querySelector("#mesh-rate").textContent) > 0`)
	cluster.ListNodes()[2].Kill()
	page.waitForText("#lost-devices", lostDevice)
	page.waitForText("#member-count", "2 of 3")
	page.waitForText("#problems", "Keep all of them charged")
	page.checkLayout("mesh")
	page.pressButton("Day's sum")
	page.waitForText("#sum-sites", "Sheets for Hilltop came from "+lostDevice)
	page.waitForText("#sum-sheets .origin", lostDevice)
	requireContains(t, users[0].runCeres(10, "sum").stderr, `("<b>Clinic") has sent sheets for Hilltop`)
	page.pressButton("Mesh")
	requireNoError(t, cluster.StartNode(t.Context(), cluster.ListNodes()[2]))
	page.waitForText("#lost-count", "0")

	page.runActions(chromedp.Evaluate[chromedp.Void](`void (location.hash = "token=g1.1.expired")`))
	page.waitForText("#sign-in-error", "wrong or has expired")
	page.runActions(chromedp.Reload())
	page.waitForText("#today", "Sheets count in the sum of")
}
