//go:build linux

package test

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

var districtPath = flag.String("district", "", "a large map, on which TestMapTabOfADistrict measures the page")

// The sample photo of triage is at -19.6061,34.7402, 21 m from the first road.
const (
	mapMarkup  = `<IMG ID=Injected SRC=X>`
	photoRoads = `{"type":"Feature","properties":{"highway":"primary","name":"<IMG ID=Injected SRC=X>"},"geometry":{"type":"LineString","coordinates":[[34.74,-19.61],[34.74,-19.6]]}}
{"type":"Feature","properties":{"highway":"primary","name":"Ridge Road"},"geometry":{"type":"LineString","coordinates":[[34.74,-19.61],[34.75,-19.61],[34.75,-19.6],[34.74,-19.6]]}}`
)

func (b browser) setPosition(latitude, longitude, accuracy float64) {
	b.t.Helper()
	_, err := chromedp.CallBrowser(b.ctx, cdpbrowser.SetPermission, cdpbrowser.SetPermissionParams{
		Permission: &cdpbrowser.PermissionDescriptor{Name: "geolocation"}, Setting: cdpbrowser.PermissionSettingGranted,
	})
	requireNoError(b.t, err)
	_, err = chromedp.Call(b.ctx, emulation.SetGeolocationOverride, emulation.SetGeolocationOverrideParams{Latitude: &latitude, Longitude: &longitude, Accuracy: &accuracy})
	requireNoError(b.t, err)
}

// touchMap moves fingers through steps. Each step has the x and y of every finger, in pixels from the centre of the map.
func (b browser) touchMap(steps ...[]float64) {
	b.t.Helper()
	centre, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](`(canvas => (canvas.scrollIntoView(),
		(box => [box.x + box.width / 2, box.y + box.height / 2])(canvas.getBoundingClientRect())))(document.querySelector("#map-canvas"))`))
	requireNoError(b.t, err)
	for index, step := range append(steps, nil) {
		event := input.DispatchTouchEventParams{Type: input.DispatchTouchEventTypeTouchMove, TouchPoints: []*input.TouchPoint{}}
		if index == 0 {
			event.Type = input.DispatchTouchEventTypeTouchStart
		} else if step == nil {
			event.Type = input.DispatchTouchEventTypeTouchEnd
		}
		for finger := range len(step) / 2 {
			event.TouchPoints = append(event.TouchPoints, &input.TouchPoint{X: centre[0] + step[2*finger], Y: centre[1] + step[2*finger+1], ID: new(float64(finger))})
		}
		_, err = chromedp.Call(b.ctx, input.DispatchTouchEvent, event)
		requireNoError(b.t, err)
	}
}

// waitForPixels waits until the map has, or lacks, opaque pixels in the colour of a custom property.
func (b browser) waitForPixels(colour string, isExpected bool) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(canvas => {
		const hex = getComputedStyle(canvas).getPropertyValue(%q), value = parseInt("ff" + hex.slice(5) + hex.slice(3, 5) + hex.slice(1, 3), 16);
		const pixels = new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
		return canvas.ariaBusy === "false" && pixels.includes(value) === %t })(document.querySelector("#map-canvas"))`, colour, isExpected))
}

func openMap(t *testing.T, u user) browser {
	page := openPage(t, u)
	page.pressButton("Map")
	return page
}

func (u user) listClosures() []client.Closure {
	return decodeJSON[client.ClosureList](u.t, u.runCeres(0, "closures", "list", "--json").stdout).Reports
}

func TestDriverAndCoordinatorShareOneMap(t *testing.T) {
	t.Parallel()
	_, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 1)
	headquarters, pilot, directory := makeUser(t, members[0]), makeUser(t, members[1]), t.TempDir()
	phone, startPhone := attachWithInvite(t, members[2], headquarters.runCeres(0, "invite", "--role", "attached").stdout)
	startPhone()
	driver, coordinator := openMap(t, phone), openMap(t, makeUser(t, attached[0]))
	driver.waitForText("#map-state", "No roads are published yet")
	headquarters.runCeres(0, "publish", "roads", writeFile(t, directory, "roads.geojson", photoRoads))
	driver.waitForCondition(`document.querySelector("#map-state").hidden`)
	driver.waitForPixels("--muted", true)
	driver.waitForPixels("--error", false)

	driver.setPosition(-19.605, 34.7501, 8)
	driver.pressButton("Flooded here")
	driver.waitForText("#selection-title", "Ridge Road, 10\u00a0m away")
	driver.checkLayout("map-report")
	driver.pressButton("Report as closed")
	driver.waitForText("#own-reports", "Ridge Road: Saved.")
	coordinator.waitForText("#closure-list", "Ridge Road: flooded")
	coordinator.waitForPixels("--error", true)
	trip := []string{"run", "route", "--shared", "roads", "--", "--from=-19.61,34.74", "--to=-19.6,34.74"}
	pilot.runCeres(0, trip...)

	driver.runActions(clickInList("#map-photos summary"))
	driver.waitForText("#map-photo-state", "cannot list other crews' photos")
	coordinator.runActions(clickInList("#map-photos summary"))
	coordinator.waitForText("#map-photo-state", "No photos yet")
	pilot.runCeres(0, "submit", "triage", writeFile(t, directory, mapMarkup+".jpg", loadSample(t, "triage")), "--prefix", "triage/flight-4/")
	pilot.withStdin("text").runCeres(3, "run", "triage", "-")
	pilot.withStdin(`{"blur":0}`).runCeres(0, "run", "checksum", "-", "--id", "triage/flight-4/private")
	coordinator.waitForText("#map-photo-state", "Photos: 1, most water first. A low estimate does not show that a place is dry. Unreadable: 1.")
	coordinator.waitForText("#map-ranking", "1. "+mapMarkup+".jpgAbout 30% water")
	coordinator.waitForCondition(`document.querySelector("#map-ranking img").naturalWidth === 160`)
	coordinator.waitForCondition(`document.querySelector("#map-flights option").value === "triage/flight-4/"`)
	coordinator.runActions(chromedp.SendKeys("#map-flight", "triage/flight-4/\t"))
	coordinator.waitForCondition(`/^Photos: 1,.*dry.$/.test(document.querySelector("#map-photo-state").textContent)`)
	coordinator.pressButton("Show")
	coordinator.waitForText("#selection-title", mapMarkup+", 21\u00a0m away")
	coordinator.checkLayout("map-photo")
	coordinator.pressButton("Report as closed")
	driver.waitForText("#closure-list", mapMarkup+": photo "+mapMarkup+".jpg")
	driver.checkLayout("map")
	requireContains(t, pilot.runCeres(3, trip...).stderr, "no passable route")
	for _, page := range []browser{driver, coordinator} {
		page.waitForCondition(`document.querySelector("#Injected") === null && performance.getEntriesByType("resource").every(({name}) => name.startsWith(location.origin + "/"))`)
	}

	driver.runScript(`window.alert = text => (window.alertText = text)`)
	driver.pressButton("Reopen")
	driver.waitForCondition(`window.alertText.includes("Only the operator")`)
	for _, report := range headquarters.listClosures() {
		headquarters.runCeres(0, "closures", "reopen", report.ID)
	}
	driver.waitForText("#closure-count", "No closure is reported")
	driver.waitForPixels("--error", false)
}

func TestMapTabKeepsAReportWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	users[1].runCeres(0, "map", "import", writeFile(t, t.TempDir(), "grid.osm", makeGridMap(3)))
	page, proxy := openPageThroughProxy(t, users[0])
	page.runActions(chromedp.EmulateViewport(360, 640, chromedp.EmulateTouch))
	page.pressButton("Map")
	page.waitForPixels("--muted", true)

	// The grid is 222 m wide, which is 158 pixels and then twice that. The drag brings its west side to the centre.
	page.touchMap([]float64{-25, 0, 25, 0}, []float64{-50, 0, 25, 0}, []float64{-50, 0, 50, 0})
	page.touchMap([]float64{-100, 0}, []float64{0, 0}, []float64{58, 0})
	page.touchMap([]float64{8, 70})
	page.waitForText("#selection-title", "Route 2")
	page.waitForCondition(`/^1.000\d+, 2.000000$/.test(document.querySelector("#selection-position").value)`)

	proxy.setFault("/v1/closures", func(_ http.Handler, _ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	page.waitForText("#map-state", "may lack newer closures")

	isolateNode(t, cluster, cluster.ListNodes()[0])
	proxy.setFault("/v1/closures", dropRequest)
	page.pressButton("Report as closed")
	page.waitForText("#own-reports", "Route 2: Not sent yet")
	page.runActions(chromedp.Reload())
	page.pressButton("Map")
	page.waitForText("#map-state", "may lack newer closures. Error: the node does not answer")
	page.waitForPixels("--muted", true)
	proxy.setFault("/v1/closures", dropResponse)
	waitUntil(t, "the report is queued", func() bool { return users[0].getStatus().QueuedJobs == 1 })
	proxy.setFault("/v1/closures", nil)
	page.waitForText("#own-reports", "Route 2: Queued on this node")
	page.waitForText("#map-state", "cannot reach enough devices")
	page.checkLayout("map-cut-off")
	requireEqual(t, len(users[1].listClosures()), 0)

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	page.waitForText("#own-reports", "Route 2: Saved.")
	page.waitForPixels("--error", true)
	requireEqual(t, len(users[1].listClosures()), 1)
}

func TestMapErrorsNameTheFieldsOfTheForm(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.runActions(chromedp.SetValue("#program", "route"), chromedp.Click("#publish-form summary"), chromedp.SetValue("#publish-name", "roads"),
		chromedp.SetUploadFiles("#publish-file", []string{writeFile(t, t.TempDir(), "roads.geojson", strings.Replace(photoRoads, `"name":"Ridge`, `"note":"mbaya sana","name":"Ridge`, 1))}))
	page.pressButton("Publish")
	page.waitForText("#publish-state", `("Ridge Road") at -19.61,34.74: the property "note" is "mbaya sana"`)
	page.waitForText("#publish-state", "and note under “Restricts no road” for the others")
	page.runActions(chromedp.SetValue("#publish-ignore", "note"))
	page.pressButton("Publish")
	page.waitForText("#publish-state", "is published as version 1")

	page.pressButton("Map")
	page.setPosition(-19.605, 34.745, 900)
	page.pressButton("Flooded here")
	page.waitForText("#selection-notice", "only within 900\u00a0m. Tap the road")
	for position, expected := range map[string]string{"-19.605; east": `The position is "-19.605; east"; expected latitude and longitude`, "-19.605, 34.745": "No road is within 50 m"} {
		page.runActions(chromedp.SetValue("#selection-position", position))
		page.pressButton("Report as closed")
		page.waitForText("#selection-notice", expected)
	}
	requireEqual(t, len(u.listClosures()), 0)

	// A real click ends the typing, and must not move the button.
	page.runScript(`document.querySelector("#selection-position").value = ""`)
	page.runActions(chromedp.SendKeys("#selection-position", "-19.605, 34.75"), chromedp.Click("#selection-actions .primary"))
	page.waitForText("#own-reports", "Ridge Road: Saved.")

	page.pressButton("Flooded here")
	page.waitForText("#selection-notice", "only within")
	page.runActions(chromedp.SetValue("#selection-position", "-19.605, 34.744"))
	page.pressButton("Route here")
	page.runActions(chromedp.SetValue("#start", "34.74, -19.61"))
	page.pressButton("Submit")
	page.waitForState("From at 34.74,-19.61 is over 200 km from the nearest road")
	page.waitForState("as latitude and longitude, the map reaches from -19.61,34.74 to -19.6,34.75")
	page.runActions(chromedp.SetValue("#start", "-19.61, 34.74"))
	page.pressButton("Submit")
	page.waitForState("To at -19.605,34.744 is over 250 m from a road (allow 1 km under “Distance to the road”")
	page.runActions(chromedp.SetValue("#max-offset", "1000"))
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "556\u00a0m from A to B")

	page.runActions(chromedp.SetValue("#program", "triage"), chromedp.SetValue("#flight", "north"))
	page.submitFile("a.jpg", "", loadSample(t, "triage"))
	page.waitForText(newestCard+" .job-id", "triage/north/a.jpg")
}

// TestMapTabOfADistrict only measures. docs/performance.md has its results.
func TestMapTabOfADistrict(t *testing.T) {
	if *districtPath == "" {
		t.Skip("pass -district FILE")
	}
	u := startSingleNode(t)
	u.runCeres(0, "map", "import", *districtPath)
	for _, slowdown := range []float64{1, 4} {
		page := openPage(t, u)
		page.runActions(chromedp.EmulateViewport(360, 640, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
		_, err := chromedp.Call(page.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: slowdown})
		requireNoError(t, err)
		page.runScript(`window.gaps = []; let last = performance.now();
			const recordFrame = () => { gaps.push(performance.now() - last); last = performance.now(); requestAnimationFrame(recordFrame) }; recordFrame()`)
		measure := func(name string, act func()) {
			page.runScript("gaps = []")
			startTime := time.Now()
			act()
			page.waitForCondition(`document.querySelector("#map-state").hidden && document.querySelector("#map-canvas").ariaBusy === "false"`)
			gaps, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](`(sorted => [0.5, 0.95, 1].map(share => sorted[Math.ceil(share * sorted.length) - 1].toFixed()).join(", "))(gaps.sort((a, b) => a - b))`))
			requireNoError(t, err)
			t.Logf("processor %v times slower, %s: complete after %v; ms between frames, p50, p95 and most: %s", slowdown, name, time.Since(startTime).Round(time.Millisecond), gaps)
		}
		measure("opening", func() { page.pressButton("Map") })
		page.checkLayout("district")
		page.runActions(chromedp.EmulateViewport(360, 640, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
		for zoom := range 3 {
			var steps [][]float64
			for step := range 40 {
				steps = append(steps, []float64{float64(2 * min(step, 39-step)), 0})
			}
			measure(fmt.Sprint("drag at zoom ", 1<<(2*zoom)), func() { page.touchMap(steps...) })
			page.runScript(`for (const _ of "12") document.querySelector("#map-zoom-in").click()`)
		}
		page.checkLayout("streets")
	}
}
