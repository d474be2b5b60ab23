//go:build linux

package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

var screenshotDirectory = flag.String("screenshots", "", "a directory that receives screenshots of the web page")

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findProgram(t, "chromium")),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.IgnoreCertErrors, chromedp.Env("TZ=Pacific/Kiritimati"),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*testTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := chromedp.Run(ctx, chromedp.Evaluate[string]("document.body.innerText")) // empty if the browser has failed
			t.Logf("the page shows:\n%.3000s", text)
		}
		if err := chromedp.Cancel(ctx); err != nil {
			t.Errorf("close the browser: %v", err)
		}
		cancelAllocator()
		cancelTimeout()
	})
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	requireNoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) runScript(statements string) {
	b.t.Helper()
	b.runActions(chromedp.Evaluate[chromedp.Void]("{" + statements + "}; undefined"))
}

// waitForCondition polls from outside the page, so that it survives a reload.
func (b browser) waitForCondition(expression string) {
	b.t.Helper()
	waitUntil(b.t, expression, func() bool {
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		return err == nil && isTrue
	})
}

func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(element => element.checkVisibility() && element.textContent.includes(%q))(document.querySelector(%q))`, text, selector))
}

// waitForStoredUploads waits until expression is true for the array uploads, which a reload would restore.
func (b browser) waitForStoredUploads(expression string) {
	b.t.Helper()
	b.runScript("window.uploads = undefined")
	b.waitForCondition(`(import("/storage.js").then(({loadUploads}) => loadUploads()).then(stored => window.uploads = stored), ` + expression + ")")
}

// newestCard selects the card of the latest upload or lookup.
const newestCard = "#uploads > :first-child"

// submitFile returns once the file has its card. With an empty id, the node derives one.
func (b browser) submitFile(name, id, content string) {
	b.t.Helper()
	b.addCard(
		chromedp.SetUploadFiles("#input", []string{writeUnchangedFile(b.t, name, content)}),
		chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`void (document.querySelector("#job-id").value = %q)`, id)),
		chromedp.Click("#submit"),
	)
}

func (b browser) addCard(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	const cardCount = `document.querySelector("#uploads").children.length`
	initialCount, err := chromedp.Run(b.ctx, chromedp.Evaluate[int](cardCount))
	requireNoError(b.t, err)
	b.runActions(actions...)
	b.waitForCondition(fmt.Sprint(cardCount, ">", initialCount))
}

func (b browser) waitForState(text string) {
	b.t.Helper()
	b.waitForText(newestCard+" .state", text)
}

// pressButton clicks the first visible button with label, and accepts its confirmation, whose text it keeps in window.confirmedText.
func (b browser) pressButton(label string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(window.confirm = text => (window.confirmedText = text),
		[...document.querySelectorAll("button")].find(button => button.checkVisibility() && button.textContent === %q).click(), true)`, label))
}

// clickInList is chromedp.Click for a list that a poll may redraw. It finds and clicks the visible element in one task of the page.
func clickInList(selector string) chromedp.Action[chromedp.Void] {
	return chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`void [...document.querySelectorAll(%q)].find(element => element.checkVisibility()).click()`, selector))
}

// checkLayout requires that the page fits a phone and a laptop without horizontal scrolling.
func (b browser) checkLayout(name string) {
	b.t.Helper()
	for _, width := range []int64{360, 1280} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		b.waitForCondition(fmt.Sprintf("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", width))
		if *screenshotDirectory != "" {
			time.Sleep(2500 * time.Millisecond) // the next refresh redraws the plots
			screenshot, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			requireNoError(b.t, err)
			requireNoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o600))
		}
	}
}

func startSingleNode(t *testing.T) user {
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	return users[0]
}

func TestWebPage(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeArguments: []string{"--web", "127.0.0.1:0"}, NodeEnvironment: makeNoonEnvironment()})
	link := strings.TrimSpace(users[0].runCeres(0, "web").stdout)
	requireContains(t, link, "https://")
	origin, _, _ := strings.Cut(link, "#")

	page.runActions(chromedp.Navigate(origin), chromedp.SendKeys("#token", "wrong\r"))
	page.waitForText("#sign-in-error", "wrong or has expired")
	page.checkLayout("sign-in")
	page.runActions(chromedp.SetValue("#token", "Sign in at "+link+"."))
	page.pressButton("Sign in")
	page.waitForText("#health", "Healthy")
	page.waitForCondition(`location.hash === "" && document.querySelector("#member-count").textContent === "3 of 3"`)

	const markup = `<img id=injected src=x>`
	longID := markup + "/" + strings.Repeat("x", 100)
	page.submitFile(markup, longID+" ", tallyInput+markup+",Water,5\n")
	page.waitForState("in no day's sum")
	page.waitForText(newestCard+" table", "Camp 7, Rice100")
	page.waitForText(newestCard+" table", markup)
	page.waitForText("#recent", markup)
	page.checkLayout("result")
	page.pressButton("Mesh")
	page.waitForCondition(`document.querySelector("#injected") === null && document.querySelector("#latency .series-1.dots").getTotalLength() > 0`)
	requireContains(t, users[1].runCeres(0, "get", longID).stdout, "Camp 7,Rice,100")
	page.runActions(chromedp.Click("#members summary"), chromedp.Click("#share"))
	page.waitForText("#member-list", users[2].getStatus().DeviceID[:8])
	page.waitForText("#share-hint", "--web")
	page.pressButton("Send")

	for _, id := range []string{".", "..", "a+b&id=c"} {
		page.submitFile("stock.csv", id, tallyInput+"site "+id+",Water,5\n")
		page.waitForText(newestCard+" table", "Water5")
		page.waitForCondition(fmt.Sprintf(`document.querySelector(".job-id").textContent === %q`, id))
		requireContains(t, users[1].runCeres(0, "get", id).stdout, "Water,5")
	}

	page.submitFile("stock.csv", longID, tallyInput)
	page.waitForState("different input")
	users[1].withStdin("site,item,quantity\na,b,many\n").runCeres(3, "run", "tally", "-", "--id", "from another node")
	page.addCard(chromedp.SendKeys("#lookup-id", "from another node\r"))
	page.waitForState("Not counted")
	page.waitForState("many")

	page.waitForCondition(`!/checksum|spin/.test(document.querySelector("#program").textContent)`)
	page.offerChecksum()
	page.runActions(chromedp.SetValue("#program", "checksum"))
	page.submitFile("a.txt", "", "text")
	page.waitForState("Committed")
	page.waitForText(newestCard+" .job-id", decodeJSON[client.Job](t, users[1].withStdin("text").runCeres(0, "run", "checksum", "-", "--json").stdout).ID)
	page.addCard(chromedp.SetValue("#lookup-id", "A.TX"), chromedp.SendKeys("#lookup-id", "\r"))
	page.waitForText(newestCard+" h2", "a.txt")
	page.runActions(chromedp.SetValue("#program", "tally"))

	isolateNode(t, cluster, cluster.ListNodes()[0])
	page.waitForText("#problems", "majority")
	page.submitFile("cut-off.csv", "", tallyInput)
	page.waitForState("queued, not saved")
	page.runActions(chromedp.Reload())
	page.waitForState("queued, not saved")
	page.checkLayout("cut-off")
	requireEqual(t, decodeJSON[client.Outbox](t, users[0].runCeres(0, "outbox", "--json").stdout).Entries[0].Sheet.Name, "cut-off.csv")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	page.waitForState("Counted for")
	description, content := page.downloadFile("Download CSV")
	requireEqual(t, description, "cut-off-totals.csv text/csv")
	requireContains(t, content, `"Camp 7","Rice",100,`)
	users[1].runCeres(7, "sum")
	users[1].runCeres(0, "assign", "none", "--prefix", "")
	users[1].requireSum(0, "100")

	page.waitForCondition(`performance.getEntriesByType("resource").every(({name}) => name.startsWith(location.origin + "/"))`)
	cluster.ListNodes()[0].Kill()
	page.waitForText("#problems", "does not answer")
}

func TestWebPrintsTheFingerprintOfALoopbackLink(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, NodeArguments: []string{"--web", "127.0.0.1:0"}})
	fingerprint := decodeJSON[client.SignIn](t, users[0].runCeres(0, "web", "--json").stdout).CertificateSHA256
	requireContains(t, users[0].runCeres(0, "web").stderr, "fingerprint is "+fingerprint+".")
}
