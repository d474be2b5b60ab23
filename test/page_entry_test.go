//go:build linux

package test

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

// typeText replaces the value of a field, as a person who types does.
func (b browser) typeText(selector, text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(field => (field.focus(), field.select(), document.execCommand(%q ? "insertText" : "delete", false, %[1]q), field.value === %[1]q))(document.querySelector(%q))`,
		text, selector))
}

func (b browser) waitForValue(selector, value string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`document.querySelector(%q).value === %q`, selector, value))
}

func selectEntryCell(rowNumber int, name string) string {
	return fmt.Sprintf(".entry-row:nth-child(%d) [name=%s]", rowNumber, name)
}

// typeEntry fills in the empty form. kind is "count" or "delivery", and each row is an item, a quantity and a unit.
func (b browser) typeEntry(kind, site string, rows ...[3]string) {
	b.t.Helper()
	b.runScript(fmt.Sprintf(`document.querySelector("#entry").open = true; document.querySelector("#entry-%s").click()`, kind))
	b.typeText("#entry-site", site)
	for index, row := range rows {
		if index > 0 {
			b.pressButton("Add an item")
		}
		for column, name := range []string{"item", "quantity", "unit"} {
			b.typeText(selectEntryCell(index+1, name), row[column])
		}
	}
}

// doubleTap sends a double tap to the position of an element, whatever is there at the second tap.
func (b browser) doubleTap(selector string) {
	b.t.Helper()
	point, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](fmt.Sprintf(
		`(element => (element.scrollIntoView(), (({x, y}) => [x + 10, y + 10])(element.getBoundingClientRect())))(document.querySelector(%q))`, selector)))
	requireNoError(b.t, err)
	for tapCount := range 2 {
		b.runActions(chromedp.MouseClickXY(point[0], point[1], chromedp.ButtonType(input.MouseButtonLeft), chromedp.ClickCount(tapCount+1)))
	}
}

func TestWebPageCountsATypedSheet(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.sendFile(0, "quarry.csv", "site,item,quantity,unit\nQuarry,Rice,40,kg\nQuarry,Soap,9,bars\n", "run", "tally")
	page := openPage(t, u)
	page.runActions(chromedp.Click("#entry > summary"))
	page.waitForCondition(`["site", "item"].map(role => [...document.querySelector("#" + role + "-names").options].map(({value}) => value)).join(";") === "Quarry;Rice,Soap"`)
	page.typeText(selectEntryCell(1, "item"), "soap")
	page.waitForValue(selectEntryCell(1, "unit"), "bars")
	page.typeText(selectEntryCell(1, "item"), "Soap powder")
	page.waitForValue(selectEntryCell(1, "unit"), "")

	const formula = `=HYPERLINK("x");<img id=injected>`
	page.typeEntry("count", "Hilltop", [3]string{"Rice", "1,200", "kg"}, [3]string{formula, "", ""}, [3]string{"rice", "5", "KG"})
	page.pressButton("Send the count")
	page.waitForText(".entry-row:nth-child(1)", "Type 1200, or 1,2 if")
	page.waitForText(".entry-row:nth-child(2)", "Type the quantity")
	page.waitForText(".entry-row:nth-child(3)", "listed twice")
	page.checkLayout("entry")
	page.runActions(chromedp.EmulateViewport(360, 640), chromedp.Reload())
	page.waitForValue(selectEntryCell(2, "item"), formula)
	page.runActions(chromedp.Click(".entry-row:nth-child(3) button"))
	page.typeText(selectEntryCell(1, "quantity"), "١٠٠,٥")
	page.typeText(selectEntryCell(2, "quantity"), "3")
	page.doubleTap("#entry-submit")
	page.waitForState("Counted for")
	page.waitForText(newestCard+" table", formula[1:10])
	page.waitForCondition(`document.querySelector("#uploads").children.length === 1 && !document.querySelector("#injected")`)
	requireContains(t, u.runCeres(0, "sum", "--csv", "sites").stdout, `Hilltop,"'=HYPERLINK(""x"");<img id=injected>",3,`)
	page.checkLayout("entry-sent")

	page.pressButton("Edit the rows")
	page.typeText(selectEntryCell(1, "quantity"), "80")
	page.runActions(chromedp.Click(".entry-row:nth-child(2) button"))
	page.addCard(chromedp.Click("#entry-submit"))
	page.waitForState("Counted for")
	requireItemTotals(t, u, "Rice 120, Soap 9")

	page.runActions(chromedp.Click("#entry > summary"))
	page.pressButton("Use the last count's items")
	page.waitForValue(selectEntryCell(1, "unit"), "kg")
	page.waitForValue(selectEntryCell(1, "quantity"), "")
}

func requireItemTotals(t *testing.T, u user, expected string) {
	t.Helper()
	var totals []string
	for _, total := range decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Items {
		totals = append(totals, total.Item+" "+total.Quantity)
	}
	requireEqual(t, strings.Join(totals, ", "), expected)
}

func TestWebPageCountsEachTypedDeliveryOnce(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page, proxy := openPageThroughProxy(t, u)
	var requestCount atomic.Int32
	proxy.setFault("/v1/sheets", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 3 {
			dropResponse(node, writer, request)
		}
		node.ServeHTTP(writer, request)
	})
	page.typeEntry("delivery", "Clinic", [3]string{"Rice", "500", "kg"})
	page.addCard(chromedp.Click("#entry-submit"))
	page.waitForState("ounted for")
	requireItemTotals(t, u, "Rice 500")

	page.typeEntry("delivery", "Clinic", [3]string{"Rice", "500", "kg"})
	page.addCard(chromedp.Click("#entry-submit"))
	page.waitForState("there already is a delivery")
	page.pressButton("It adds to that one")
	page.waitForState("Counted for")
	for _, waybill := range []string{"WB-1", "WB-2"} {
		page.typeEntry("delivery", "Quarry", [3]string{"Rice", "7", "kg"})
		page.typeText("#entry-waybill", waybill)
		page.addCard(chromedp.Click("#entry-submit"))
		page.waitForState("Counted for")
	}
	requireItemTotals(t, u, "Rice 1014")
}

func TestWebPageCountsATypedCountThatEqualsYesterdays(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	_, response := u.requestHTTP("GET", "/v1/today", "")
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Today](t, response).Day)
	requireNoError(t, err)
	for _, day := range []string{today.AddDate(0, 0, -1).Format(time.DateOnly), ""} {
		page.typeEntry("count", "Hilltop", [3]string{"Rice", "100", "kg"})
		page.runScript(fmt.Sprintf(`document.querySelector("#entry-day").value = %q`, day))
		page.runActions(chromedp.SendKeys(selectEntryCell(1, "quantity"), "\r"))
		page.waitForCondition(`document.activeElement.name === "unit"`)
		page.addCard(chromedp.Click("#entry-submit"))
		page.waitForState("Counted for " + cmp.Or(day, today.Format(time.DateOnly)))
	}
	requireItemTotals(t, u, "Rice 100")
}

func TestWebPageQueuesATypedSheetWhileCutOff(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"member", "attached"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 1)
			device := map[string]*harness.Node{"member": members[0], "attached": attached[0]}[role]
			u, other := makeUser(t, device), makeUser(t, members[1])
			other.sendFile(0, "quarry.csv", formatSheet("Quarry", 40), "run", "tally")
			page := openPage(t, u)
			page.typeEntry("count", "Hilltop", [3]string{"Rice", "100", "kg"})
			page.waitForText("#entry-new-site", "Check its spelling")
			page.addCard(chromedp.Click("#entry-submit"))
			page.waitForState("Counted for")
			waitUntil(t, "the sum waits for the device", func() bool {
				statusCode, _ := u.requestHTTP("POST", "/v1/site-decisions", `{"action":"register"}`)
				return statusCode == http.StatusOK
			})

			isolateNode(t, cluster, device)
			page.waitForCondition(`document.querySelector("#problems .error") !== null`)
			page.runScript(`localStorage.removeItem("ceres-names")`)
			page.runActions(chromedp.Reload())
			page.waitForText("#today", "Sheets count in the sum of")
			page.typeEntry("delivery", "Clinic", [3]string{"Rice", "7", "kg"})
			page.waitForCondition(`document.querySelector("#site-names").textContent.includes("Quarry")`)
			page.addCard(chromedp.Click("#entry-submit"))
			page.waitForState("queued, not saved")
			requireEqual(t, len(decodeJSON[client.Outbox](t, u.runCeres(0, "outbox", "--json").stdout).Entries), 1)
			page.runActions(chromedp.Reload())
			page.waitForState("queued, not saved")
			requireNoError(t, cluster.SetPartition(t.Context(), nil))
			page.waitForState("Counted for")
			requireItemTotals(t, other, "Rice 147")
		})
	}
}

func TestWebPageRepairsRejectedRowsFromAnotherDevice(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[0].sendFile(3, "stock.csv", "Site,Item,Qty,Unit\nHilltop,Rice,abt 50,kg\nHilltop,Oil,4,l\nHilltop,,2,\n", "run", "tally")
	page := openPage(t, users[1])
	page.pressButton("Day's sum")
	page.pressButton("Repair the rows")
	page.waitForText("#sum-questions .state", "Not counted: row 2: the quantity")
	page.waitForValue(".repair [name=quantity]", "abt 50")
	page.checkLayout("repair")
	page.typeText(".repair [name=quantity]", "fifty")
	page.runActions(chromedp.Click(".repair:nth-child(2) [type=checkbox]"))
	page.pressButton("Count it with these changes")
	page.waitForText("#sum-questions .state", `"fifty" is not an exact number`)
	page.pressButton("Repair the rows")
	page.typeText(".repair [name=quantity]", "1.250")
	page.pressButton("Count it with these changes")
	page.waitForText(".questions", "Type 1250, or 1.25 if")
	page.typeText(".repair [name=quantity]", "50,5")
	page.pressButton("Count it with these changes")
	page.waitForText("#sum-state", "is complete")
	page.waitForText("#sum-sheets", `has changed "abt 50" in row 2 to "50,5"`)
	requireItemTotals(t, users[2], "Oil 4, Rice 50.5")
	page.waitForCondition(`!document.querySelector("#sum-sheets").textContent.includes("keeps the day incomplete")`)
}

func TestWebPageCorrectsASheetFromTheSum(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	u.sendFile(0, "truck.csv", formatSheet("Hilltop", 30), "run", "tally")
	page := openPage(t, u)
	page.pressButton("Day's sum")
	page.pressButton("Send it as a delivery instead")
	page.addCard(chromedp.SetUploadFiles("#sum-sheets [type=file]", []string{writeFile(t, t.TempDir(), "truck.csv", formatSheet("Hilltop", 30))}))
	page.waitForState("ounted for")
	page.waitForText(newestCard+" .origin", "delivery")
	requireItemTotals(t, u, "Rice 30")
}

func TestWebPageReturnsToAnEarlierCorrection(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 1))
	for _, quantity := range []int{2, 3, 2} {
		page.waitForState("Counted for")
		page.addCard(chromedp.SetUploadFiles(newestCard+" [type=file]", []string{writeFile(t, t.TempDir(), "stock.csv", formatSheet("Hilltop", quantity))}))
	}
	page.waitForState("ounted for")
	requireItemTotals(t, u, "Rice 2")
}

func TestWebPageTakesNoOtherProgramForTally(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	module, err := programs.Load("tally")
	requireNoError(t, err)
	const customSection = "\x00\x05\x04copy"
	directory := t.TempDir()
	u.runCeres(0, "run", writeFile(t, directory, "copy.wasm", string(module)+customSection), writeFile(t, directory, "a.csv", formatSheet("Hilltop", 1)), "--id", "own")
	page := openPage(t, u)
	page.addCard(chromedp.SendKeys("#lookup-id", "own\r"))
	page.waitForState("Committed.")
	page.waitForText(newestCard, "Download")
}

func TestSumAsksAboutAnItemThatQualifiesAnotherSheets(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	const header = "site,item,quantity,unit\n"
	u.sendFile(0, "a.csv", header+"Hilltop,Rice mbovu,20,kg\nHilltop,Rice pishori,5,kg\nHilltop,Rice cookers,2,pcs\n", "run", "tally")
	u.runCeres(0, "sum")
	u.sendFile(0, "b.csv", header+"Quarry,Rice,40,kg\n", "run", "tally")
	requireContains(t, u.runCeres(10, "sum").stderr, "'Rice mbovu' 'Rice pishori'\n")
	u.runCeres(0, "sites", "confirm", "Rice mbovu")
	page := openPage(t, u)
	page.pressButton("Day's sum")
	page.waitForText("#sum-sites", "Rice pishori is Rice with more words. If it is spoiled or not on hand, correct a.csv.")
	page.pressButton("It can be used")
	page.waitForText("#sum-state", "is complete")
}

// A browser reports the second tap of a slow double tap as a single click, and by then a question may have replaced the form.
func TestWebPageIgnoresASlowSecondTapOnATypedDelivery(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.typeEntry("delivery", "Clinic", [3]string{"Rice", "500", "kg"})
	page.addCard(chromedp.Click("#entry-submit"))
	page.waitForState("Counted for")
	page.typeEntry("delivery", "Clinic", [3]string{"Rice", "300", "kg"})
	page.tapTwice("#entry-submit", func() {
		page.waitForState("there already is a delivery")
		page.runScript(`{
			const fetchOriginal = fetch;
			window.decisionCount = 0;
			window.fetch = (url, options) => (window.decisionCount += options?.method === "PUT", fetchOriginal(url, options));
		}`)
	})
	page.pressButton("It adds to that one")
	page.waitForState("Counted for")
	page.waitForCondition(`decisionCount === 1`)
	requireItemTotals(t, u, "Rice 800")
}

func TestWebPageOffersAResentFileAsTheRepairOfARejectedOne(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	page := openPage(t, u)
	page.submitFile("stock.csv", "", "site,item,quantity,unit\nHilltop,Rice,many,kg\n")
	page.waitForState("Not counted")
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 30))
	page.waitForText(newestCard, "keeps the day incomplete")
	page.pressButton("This one repairs it")
	page.waitForCondition(`!document.querySelector("#uploads").textContent.includes("keeps the day incomplete")`)
	requireItemTotals(t, u, "Rice 30")
}
