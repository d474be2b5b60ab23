//go:build linux

package test

import (
	"fmt"
	"net/http"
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

func TestWebPageKeepsAStockCountThatIsResentAsADelivery(t *testing.T) {
	t.Parallel()
	u, directory := startSingleNode(t), t.TempDir()
	page, stockPath := openPage(t, u), writeFile(t, directory, "stock.csv", formatSheet("Hilltop", 100))
	page.submitPaths("tally", stockPath)
	page.waitForState("Counted for")
	page.runActions(chromedp.Click("#delivery"))
	page.submitPaths("tally", stockPath, writeFile(t, directory, "waybill.csv", formatSheet("Hilltop", 30)))
	page.waitForText("#progress", "1 of 2 done · 1 to check")
	page.waitForState("there already is a stock count")
	page.waitForText("#uploads > :nth-child(2) .origin", "stock count")
	page.waitForText("#uploads > :nth-child(2)", "this file stays a stock count")
	u.requireSum(7, "100")
}

func TestWebPageAsksAboutARecountAfterACrash(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 2, NodeEnvironment: makeNoonEnvironment()})
	u, node := users[0], cluster.ListNodes()[0]
	page, proxy := openPageThroughProxy(t, u)
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(t, err)
	defer nodeClient.Close()
	content := []byte(formatSheet("Hilltop", 100))
	for index := range 9000 { // keeps tally running until the node is killed
		content = fmt.Appendf(content, "Hilltop,Item %d,%d,kg\n", index, 1+index%7)
	}
	first, err := nodeClient.SendSheet(t.Context(), client.SheetSubmission{SheetOptions: client.SheetOptions{Name: "stock.csv"}, Content: content})
	node.Kill()
	requireNoError(t, err)
	requireEqual(t, first.State, client.SheetPending)
	requireNoError(t, cluster.StartNode(t.Context(), node))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	proxy.connectNode(u)
	page.addCard(chromedp.SendKeys("#lookup-id", first.ID+"\r"))
	page.waitForState("Counted for")
	page.submitFile("recount.csv", "", formatSheet("Hilltop", 140))
	page.waitForState("there already is a stock count")
}

func TestWebPageExplainsASumAfterARecovery(t *testing.T) {
	t.Parallel()
	page, proxy := openPageThroughProxy(t, startSingleNode(t))
	proxy.setFault("/v1/sum", func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"day": "2026-03-01", "complete": false, "sites": [], "items": [], "sheets": [], "failed_shards": [],
			"as_of": "2026-03-01T12:00:00Z", "unreachable_devices": 1, "may_lack_decisions": true}`)
	})
	page.pressButton("Day's sum")
	page.waitForText("#sum-sites", "repeat its decisions before you accept.Accept")
}

func TestWebPageRefusesALateAnswer(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	page, proxy := openPageThroughProxy(t, u)
	page.submitFile("recount.csv", "", formatSheet("Hilltop", 140))
	page.waitForState("there already is a stock count")
	proxy.setFault("/v1/sheets/", dropRequest)
	otherPage := openPage(t, u)
	otherPage.pressButton("Day's sum")
	otherPage.pressButton("It replaces that one")
	otherPage.waitForText("#sum-state", "is complete")
	page.pressButton("It adds to that one")
	page.waitForText(newestCard, "has changed since it was read")
	u.requireSum(0, "140")
}

func TestWebPageRefusesADeliveryOrDayWithAJobID(t *testing.T) {
	t.Parallel()
	page := openPage(t, startSingleNode(t))
	for _, script := range []string{`document.querySelector("#delivery").checked = true`, `document.querySelector("#day").value = "2026-03-01"`} {
		page.runActions(chromedp.Reload())
		page.waitForText("#today", "Sheets count in the sum of")
		page.runScript(script + `; document.querySelector("#job-id").value = "waybill-12"`)
		page.submitPaths("tally", writeFile(t, t.TempDir(), "waybill.csv", formatSheet("Hilltop", 30)))
		page.waitForText("#form-error", "Clear the job ID")
		page.waitForCondition(`document.querySelector("#uploads").children.length === 0`)
	}
}

func TestWebPageDescribesTheVersionsOfASheet(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	id, _ := u.sendFile(7, "recount.csv", formatSheet("Hilltop", 140), "submit", "tally")
	page := openPage(t, u)
	page.addCard(chromedp.SendKeys("#lookup-id", id+"\r"))
	page.pressButton("It replaces that one")
	page.waitForState("Counted for")
	page.waitForText("#recent", "its sender was told: there already is a stock count")

	id, _ = u.sendFile(0, "renamed.csv", formatSheet("Hilltop", 150), "correct", id)
	page.waitForState("it was replaced by renamed.csv")
	page.addCard(chromedp.SetValue("#lookup-id", id), chromedp.SendKeys("#lookup-id", "\r"))
	page.waitForState("Counted for")
	page.pressButton("Withdraw")
	page.waitForState("withdrawn")
	page.waitForCondition(`/renamed.csv leave.*\n.*150 kg\n\n.*recount.csv return.*\n.*140 kg$/.test(confirmedText)`)
	u.requireSum(0, "140")
}
