//go:build linux

package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/internal/verify/harness"
)

func (b browser) sendCorrection(content string) {
	b.t.Helper()
	b.addCard(chromedp.SetUploadFiles(newestCard+" input[type=file]", []string{writeFile(b.t, b.t.TempDir(), "corrected.csv", content)}))
}

// tapTwice clicks an element, and after waitForChange whichever button has replaced it, as a double tap on a fast node does.
func (b browser) tapTwice(selector string, waitForChange func()) {
	b.t.Helper()
	const tap = `void document.querySelectorAll(%q).forEach((button, index) => (index === 0 || %t) &&
		button.dispatchEvent(Object.defineProperty(new MouseEvent("click", {detail: 1}), "timeStamp", {value: %d})))`
	b.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(tap, selector, false, 0)))
	waitForChange()
	b.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(tap, newestCard+" button", true, 300)))
}

func TestWebPageShowsTheSum(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 2, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	const markup = "<img id=injected src=x>"
	u.runCeres(0, "sites", "expect", "Hilltop", "Riverside", markup)
	u.sendFile(0, "hilltop.csv", formatSheet("Hilltop", 70)+"Hilltop,Total,70,kg\n", "run", "tally")
	u.sendFile(0, "morning.csv", formatSheet("Riverside", 500)+"Riverside,Water,3000,L\nRiverside,Blankets,200,pcs\n", "run", "tally")
	eveningID, _ := u.sendFile(7, "evening.csv", formatSheet("Riverside", 420)+"Riverside,Water,1800,L\n", "submit", "tally")
	page := openPage(t, u)
	page.pressButton("Day's sum")
	page.waitForText("#sum-state", "incomplete (sheets not counted: 1, silent sites: 1)")
	page.waitForText("#sum-sites", markup+" is silent")
	page.waitForText("#sum-questions", "Riverside, Blankets200 pcsnone")
	page.waitForText("#sum-sheets > :first-child", "Left out")
	page.checkLayout("sum")
	description, content := page.downloadFile("Download CSV")
	requireContains(t, description+content, "-incomplete.csv text/csv", `"Riverside","Rice",500,"kg",0`)
	// A late answer to an earlier question does not answer this one.
	page.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`void import("/transfer.js").then(({decideSheet}) =>
		decideSheet({id: %q}, "confirmation", [["question", "other_day"]])).then(({state}) => window.lateState = state)`, eveningID)))
	page.waitForCondition(`window.lateState === "undecided"`)
	page.pressButton("It replaces that one")
	page.waitForText("#sum-items", "Rice490 kg")
	page.pressButton("Excuse")
	page.waitForText("#sum-state", "is complete")
	u.runCeres(0, "sum")

	u.sendFile(7, "quarry.csv", formatSheet("Quarry", 1), "run", "tally")
	page.waitForText("#sum-questions", "the list of sites lacks Quarry")
	page.pressButton("The site's name is right")
	page.waitForText("#sum-items", "Rice491 kg")
	page.pressButton("Undo")
	page.waitForText("#sum-state", "silent sites: 1")
	page.waitForCondition(`document.querySelector("#injected") === null`)

	// The page's guest token can neither read other jobs through a sum nor change the list.
	page.runActions(chromedp.Evaluate[chromedp.Void](`void import("/api.js").then(({requestJson}) => Promise.all([
		requestJson("/v1/sum?prefix=a"), requestJson("/v1/site-decisions", {method: "POST", body: '{"action": "close", "sites": ["Hilltop"]}'}),
	].map(request => request.catch(error => error.status)))).then(statusCodes => window.statusCodes = String(statusCodes))`))
	page.waitForCondition(`window.statusCodes === "403,403"`)
}

func TestWebPageCountsEachSheetOnce(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 2, NodeEnvironment: makeNoonEnvironment()})
	headquarters := users[0]
	page, proxy := openPageThroughProxy(t, headquarters)

	original := formatSheet("Camp 1", 100)
	page.submitFile("stock.csv", "", original)
	page.waitForState("Counted for")
	page.runActions(chromedp.Reload())
	page.waitForState("Counted for")
	page.submitFile("stock (1).csv", "", strings.ReplaceAll(original, "\n", "\r\n"))
	page.waitForState("Already counted for")
	page.waitForCondition(`!document.querySelector("` + newestCard + `").textContent.includes("Withdraw")`)
	requireContains(t, headquarters.withStdin(original).runCeres(0, "submit", "tally", "-").stdout, "already counted")
	page.submitFile("stock.csv", "", formatSheet("Camp 2", 50))
	page.waitForState("Counted for")
	headquarters.requireSum(0, "150")

	page.submitFile("stock updated.csv", "", formatSheet("Camp1", 80))
	page.waitForState("Not counted yet: there already is a stock count for Camp 1")
	headquarters.requireSum(7, "150")
	page.runActions(chromedp.Reload())
	page.waitForText(newestCard+" table", "Camp 1, Rice100 kg80 kg")
	page.checkLayout("question")
	page.tapTwice(newestCard+" .comparison button", func() { page.waitForState("Counted for") })
	page.waitForText("#uploads > :last-child .state", "No longer counted")
	page.waitForText(newestCard+" h2", "stock updated.csv")
	headquarters.requireSum(0, "130")

	page.sendCorrection(formatSheet("Camp 1", "n/a"))
	page.waitForState(`Not counted: row 2`)
	page.waitForText("#recent", `its sender was told: the job exited with code 1: tally: row 2`)
	page.checkLayout("rejected")
	headquarters.requireSum(3, "130")
	page.pressButton("Withdraw")
	page.waitForText("#uploads > :nth-child(2) .state", "its replacement corrected.csv is withdrawn")
	headquarters.requireSum(0, "130")

	page.submitFile("stock.csv", "", formatSheet("Camp 2", "50.0"))
	page.pressButton("It adds to that one")
	page.waitForState("Counted for")
	page.sendCorrection(formatSheet("Camp 3", 5))
	page.waitForText(newestCard+" table", "Camp 2, Rice50 kgnone")
	page.pressButton("It replaces that one")
	page.waitForState("Counted for")
	headquarters.requireSum(0, "135")
	page.pressButton("Withdraw")
	page.waitForState("withdrawn")
	page.waitForCondition(`confirmedText.includes("Camp 3, Rice: 5 kg")`)
	headquarters.requireSum(0, "180")
	page.pressButton("Undo the withdrawal")
	page.waitForState("Counted for")

	for index, content := range []string{formatSheet("Camp 4", 1), formatSheet("Camp 4", 2) + "Camp 4,Total,2,kg\n"} {
		page.runActions(chromedp.Click("#delivery"))
		page.submitFile(fmt.Sprint("delivery-", index, ".csv"), "", content)
		if index > 0 {
			page.waitForState("no waybill numbers tell the two apart")
			page.pressButton("It adds to that one")
		}
		page.waitForState("Counted for")
		page.waitForText(newestCard+" .origin", "Camp 4 · delivery")
	}
	page.waitForText(newestCard, "Left out")
	id, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](`document.querySelector("#uploads .job-id").textContent`))
	requireNoError(t, err)
	headquarters.runCeres(0, "withdraw", id)
	page.waitForState("No longer counted")
	page.addCard(chromedp.SendKeys("#lookup-id", "camp 3\r"))
	page.waitForText(newestCard+" h2", "corrected.csv")

	// Neither another upload, a lookup, leaving the page nor a lost response ends an upload.
	proxy.setFault("/v1/sheets", dropResponse)
	page.submitFile("five.csv", "", formatSheet("Camp 5", 1000))
	page.submitFile("six.csv", "", formatSheet("Camp 6", 2000))
	page.waitForText(newestCard, "trying again")
	page.waitForText("#recent button", "")
	page.addCard(clickInList("#recent button"))
	page.runActions(chromedp.Navigate(proxy.origin + "/icon.svg"))
	proxy.setFault("/v1/sheets", nil)
	page.runActions(chromedp.Evaluate[chromedp.Void]("history.back()"))
	page.waitForCondition(`["five.csv", "six.csv"].every(name => [...document.querySelectorAll(".upload")].some(card => card.firstChild.textContent === name && card.querySelector(".ok")))`)
	headquarters.requireSum(0, "3136")

	headquarters.sendFile(0, "typo.csv", formatSheet("Cmap 6", 1), "run", "tally")
	page.pressButton("Day's sum")
	for _, count := range []string{"2", "1"} {
		page.waitForText("#sum-state", "similar site names: "+count)
		page.pressButton("The name is right")
	}
	page.waitForText("#sum-state", "is complete")
}

func TestWebPageCountsASecondEqualDelivery(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.submitFile("delivery.csv", "", formatSheet("Clinic", 500)) // the tick is forgotten
	page.waitForState("Counted for")
	for _, button := range []string{"Make it a delivery", "It is another delivery"} {
		page.runScript(`document.querySelector("#delivery").checked = true`)
		page.submitFile("delivery.csv", "", formatSheet("Clinic", 500))
		page.waitForState("Already counted for")
		page.pressButton(button)
		page.waitForText(newestCard+" .origin", "Clinic · delivery")
	}
	page.pressButton("It adds to that one")
	page.waitForState("Counted for")
	u.requireSum(0, "1000")
}

func TestWebPageAsksAboutAnEqualDeliveryThatWasSavedAgain(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	path := writeFile(t, t.TempDir(), "delivery.csv", formatSheet("Clinic", 500))
	submitDelivery := func(expectedState string) {
		page.runScript(`document.querySelector("#delivery").checked = true`)
		page.addCard(chromedp.SetUploadFiles("#input", []string{path}), chromedp.Click("#submit"))
		page.waitForState(expectedState)
	}
	u.runCeres(0, "submit", "tally", "--add", path)
	submitDelivery("Already counted for")
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
	submitDelivery("there already is a delivery")
}
