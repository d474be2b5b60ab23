//go:build linux

package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/harness"
)

// startLossyProxy returns the URL of a proxy to u's node. While losesResponses is set, sheets reach the node and their responses are lost.
func startLossyProxy(t *testing.T, u user, losesResponses *atomic.Bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: readAPIAddress(t, u)})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/sheets" || !losesResponses.Load() {
			proxy.ServeHTTP(writer, request)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (b browser) sendCorrection(content string) {
	b.t.Helper()
	b.addCard(chromedp.SetUploadFiles(newestCard+" input[type=file]", []string{writeFile(b.t, b.t.TempDir(), "corrected.csv", content)}))
}

func TestWebPageCountsEachSheetOnce(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 2, NodeEnvironment: makeNoonEnvironment()})
	headquarters := users[0]
	var losesResponses atomic.Bool
	origin := startLossyProxy(t, headquarters, &losesResponses)
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(origin), chromedp.SendKeys("#token", decodeJSON[client.SignIn](t, headquarters.runCeres(0, "web", "--json").stdout).Token+"\r"))
	page.waitForText("#today", "Sheets count in the sum of")

	original := formatSheet("Camp 1", 100)
	page.submitFile("stock.csv", "", original)
	page.waitForState("Counted for")
	page.runActions(chromedp.Reload())
	page.waitForState("Counted for")
	page.submitFile("stock (1).csv", "", strings.ReplaceAll(original, "\n", "\r\n"))
	page.waitForState("Already counted for")
	requireContains(t, headquarters.withStdin(original).runCeres(0, "submit", "tally", "-").stdout, "already counted")
	page.submitFile("stock.csv", "", formatSheet("Camp 2", 50))
	page.waitForState("Counted for")
	headquarters.requireSum(0, "150")

	page.submitFile("stock.csv", "", formatSheet("Camp 1", 80))
	page.waitForState("Not counted yet: it has the name of")
	headquarters.requireSum(7, "150")
	page.runActions(chromedp.Reload())
	page.waitForState("Not counted yet: it has the name of")
	page.checkLayout("question")
	page.pressButton("It is a correction")
	page.waitForState("Counted for")
	page.waitForText("#uploads > :last-child .state", "No longer counted")
	headquarters.requireSum(0, "130")

	page.sendCorrection(formatSheet("Camp 1", "n/a"))
	page.waitForState(`Not counted: the job exited with code 1: tally: row 2`)
	page.waitForText("#recent", `not counted: the job exited with code 1: tally: row 2`)
	page.checkLayout("rejected")
	headquarters.requireSum(3, "50")
	page.sendCorrection(formatSheet("Camp 3", 70))
	page.waitForState("it covers other sites")
	page.pressButton("Replace it anyway")
	page.waitForState("Counted for")
	headquarters.requireSum(0, "120")

	page.submitFile("stock.csv", "", formatSheet("Camp 2", 5))
	page.pressButton("It is a different sheet")
	page.waitForState("Counted for")
	headquarters.requireSum(0, "125")
	page.pressButton("Withdraw")
	page.waitForState("withdrawn")
	headquarters.requireSum(0, "120")

	yesterday := formatSheet("Camp 4", 4)
	headquarters.withStdin(yesterday).runCeres(0, "submit", "tally", "-", "--day", "2020-01-01")
	page.submitFile("four.csv", "", yesterday)
	page.waitForState("Already counted for 2020-01-01")
	page.pressButton("The stock is the same: count it again")
	page.waitForState("Counted for")
	headquarters.requireSum(0, "124")

	// Neither another upload, a lookup, leaving the page nor a lost response ends an upload.
	losesResponses.Store(true)
	page.submitFile("five.csv", "", formatSheet("Camp 5", 1000))
	page.submitFile("six.csv", "", formatSheet("Camp 6", 2000))
	page.waitForText(newestCard, "trying again")
	page.addCard(chromedp.Click("#recent button"))
	page.runActions(chromedp.Navigate(origin + "/icon.svg"))
	losesResponses.Store(false)
	page.runActions(chromedp.Evaluate[chromedp.Void]("history.back()"))
	page.waitForCondition(`["five.csv", "six.csv"].every(name => [...document.querySelectorAll(".upload")].some(card => card.firstChild.textContent === name && card.querySelector(".ok")))`)
	headquarters.requireSum(0, "3124")
}
