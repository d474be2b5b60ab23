//go:build linux

package test

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/internal/verify/harness"
)

var timesPage = flag.Bool("time-page", false, "run TestWebPageTimings")

// writeFiles returns the paths of fileCount files with the extension.
func writeFiles(t *testing.T, fileCount int, extension string, makeContent func(index int) string) (paths []string) {
	directory := t.TempDir()
	for index := range fileCount {
		paths = append(paths, writeFile(t, directory, fmt.Sprint(fileCount, "-", index, extension), makeContent(index)))
	}
	return paths
}

// makeNoisePhoto returns a JPEG whose size grows with amplitude.
func makeNoisePhoto(t *testing.T, width, height, amplitude int) string {
	photo := image.NewRGBA(image.Rect(0, 0, width, height))
	for index := range photo.Pix {
		photo.Pix[index] = []byte{200, 150, 90, 255}[index%4] - byte(rand.IntN(amplitude))
	}
	var encoded bytes.Buffer
	requireNoError(t, jpeg.Encode(&encoded, photo, &jpeg.Options{Quality: 90}))
	return encoded.String()
}

// makeGridMap returns OSM XML with size roads in each direction, 0.001 degrees apart.
func makeGridMap(size int) string {
	var nodes, ways strings.Builder
	for row := range size {
		var street, avenue string
		for column := range size {
			fmt.Fprintf(&nodes, `<node id="%d" lat="%.3f" lon="%.3f"/>`, 1+row*size+column, 1+float64(row)/1000, 2+float64(column)/1000)
			street, avenue = street+fmt.Sprintf(`<nd ref="%d"/>`, 1+row*size+column), avenue+fmt.Sprintf(`<nd ref="%d"/>`, 1+column*size+row)
		}
		for index, references := range []string{street, avenue} {
			fmt.Fprintf(&ways, `<way id="%d">%s<tag k="highway" v="primary"/><tag k="name" v="Route %[1]d"/></way>`, 1+2*row+index, references)
		}
	}
	return `<osm version="0.6">` + nodes.String() + ways.String() + "</osm>"
}

// limitUploadRate removes the limit if bytesPerSecond is -1.
func (b browser) limitUploadRate(bytesPerSecond float64) {
	_, err := chromedp.Call(b.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{DownloadThroughput: -1, UploadThroughput: bytesPerSecond}},
	})
	requireNoError(b.t, err)
}

func TestWebPageQueuesABatchWhileNoWorkerIsFree(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	page := openPage(t, users[0])
	users[0].runCeres(0, "pause")
	page.submitPaths("checksum", writeFiles(t, 25, ".txt", func(index int) string { return fmt.Sprint(index) })...)
	page.waitForCondition(`/^0 of 25 done · \d+ queued on the node · \d+ saved and waiting$/.test(document.querySelector("#progress").textContent)`)
	page.runActions(chromedp.Reload())
	page.waitForText("#more-uploads", "Show more (5)")
	users[0].runCeres(0, "resume")
	page.waitForText("#progress", "25 of 25 done")
}

func TestWebPageShowsTheProgressOfASlowUpload(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	page := openPage(t, users[0])
	page.limitUploadRate(100_000)
	page.submitPaths("checksum", writeFile(t, t.TempDir(), "large.bin", strings.Repeat("x", 8_000_000)))
	page.waitForCondition(`(({value}) => value > 0 && value < 1)(document.querySelector("#uploads progress"))`)
	page.limitUploadRate(-1)
	page.waitForState("Committed")
}

func TestWebPageTimings(t *testing.T) {
	if !*timesPage {
		t.Skip("needs -time-page")
	}
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 2, NodeArguments: []string{"--web", "127.0.0.1:0"}, NodeEnvironment: makeNoonEnvironment()})
	page := openPage(t, users[0])
	_, err := chromedp.Call(page.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 4})
	requireNoError(t, err)
	measure := func(name string, start func(), selector, text string) {
		startTime := time.Now()
		start()
		page.waitForText(selector, text)
		t.Logf("%s: %.2f s", name, time.Since(startTime).Seconds())
	}
	measureFiles := func(name, program string, paths []string) {
		page.pressButton("Send")
		selector, text := "#progress", fmt.Sprintf("%d of %[1]d done", len(paths))
		if len(paths) == 1 {
			selector, text = newestCard+":has(details button) h2", paths[0][strings.LastIndex(paths[0], "/")+1:]
		}
		measure(name, func() { page.submitPaths(program, paths...) }, selector, text)
	}
	measureSheets := func(name string, sheetCount, rowCount int) {
		measureFiles(name, "tally", writeFiles(t, sheetCount, fmt.Sprint("-", rowCount, ".csv"), func(index int) string {
			var rows strings.Builder
			for row := range rowCount {
				fmt.Fprintf(&rows, "Camp %d,Item %d,%d,kg\n", sheetCount*rowCount+index, row, 1+index+row%7)
			}
			return "site,item,quantity,unit\n" + rows.String()
		}))
		measure("the sum after that", func() { page.pressButton("Day's sum") }, "#sum-state", "is complete")
	}
	for _, program := range []string{"tally", "route", "triage"} { // compiles them
		for _, u := range users {
			u.withStdin(loadSample(t, program)).runCeres(0, "run", program, "-", "--id", fmt.Sprint(program, rand.Int()))
		}
	}
	users[0].runCeres(0, "assign", "none", "--prefix", "tally")
	measureSheets("1 sheet", 1, 1)
	measureSheets("10,000 totals", 1, 10_000)
	measureSheets("500 sheets", 500, 10)
	measure("a reload after that", func() { page.runActions(chromedp.Reload()) }, "#list-count", "502")

	measureFiles("1 small photo", "triage", []string{writeFile(t, t.TempDir(), "small.jpg", makeNoisePhoto(t, 640, 480, 20))})
	photo := makeNoisePhoto(t, 4000, 3000, 90)
	photoSize := fmt.Sprintf(" of %.1f MB", float64(len(photo))/1e6)
	measureFiles("1 photo"+photoSize, "triage", []string{writeFile(t, t.TempDir(), "large.jpg", photo)})
	measureFiles("20 photos"+photoSize, "triage", writeFiles(t, 20, ".jpg", func(index int) string { return fmt.Sprint(photo, index) }))
	measure("their ranking", func() { page.pressButton("Photos") }, "#photo-count", "22")

	page.pressButton("Send")
	for _, size := range []int{5, 220} {
		roads, end := makeGridMap(size), fmt.Sprintf("%.3f, %.3f", 1+float64(size-1)/1000, 2+float64(size-1)/1000)
		path := writeFile(t, t.TempDir(), "map.osm", roads)
		page.runActions(chromedp.SetValue("#program", "route"), chromedp.SetValue("#start", "1, 2"), chromedp.SetValue("#end", end))
		measure(fmt.Sprintf("a route on %.3f MB", float64(len(roads))/1e6), func() { page.submitPaths("route", path) }, newestCard+":has(.map):has(table) h2", end)
	}
	users[1].runCeres(0, "publish", "roads", writeFile(t, t.TempDir(), "map.osm", makeGridMap(220)))
	page.runActions(chromedp.Evaluate[chromedp.Void](`void (document.querySelector("#input").value = "")`))
	for _, end := range []string{"1.2, 2.2", "1.21, 2.2"} {
		page.runActions(chromedp.SetValue("#end", end))
		measure("a route on that map, published", func() { page.pressButton("Submit") }, newestCard+":has(.map):has(table) h2", end)
	}
	measure("the mesh", func() { page.pressButton("Mesh") }, "#mesh-sites", "(here)")
}
