//go:build linux

package main

import (
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestWebPageKeepsUnansweredQuestions(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u, page := users[0], startBrowser(t)
	page.runActions(chromedp.Navigate(decodeJSON[client.SignIn](t, u.runCeres(0, "web", "--json").stdout).URL))
	page.waitForText("#today", "Sheets count in the sum of")
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 100))
	page.waitForState("Counted for")
	page.runActions(chromedp.Click("#delivery"))
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 100))
	page.waitForState("it was first sent as a stock count")
	page.runActions(chromedp.Click("#delivery"))
	page.submitFile("waybill.csv", "", formatSheet("Hilltop", 50))
	page.pressButton("It adds to that one")
	page.waitForState("Counted for")

	page.submitFile("recount.csv", "", formatSheet("Hilltop", 140))
	page.pressButton("It replaces that one")
	page.waitForState("there already is a delivery")
	page.pressButton("It replaces that one")
	page.waitForState("Counted for")
	u.requireSum(0, "140")
}
