//go:build linux

package test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestWebPageRoutesBesideFilesThatTheNodeFetchesSlowly(t *testing.T) {
	t.Parallel()
	const slowFileCount = 7 // above the connections of a browser
	u := startSingleNode(t)
	u.withStdin(makeGridMap(3)).runCeres(0, "publish", "roads", "-")
	page, proxy := openPageThroughProxy(t, u)
	permits := make(chan struct{})
	var requestCount atomic.Int32
	for index := range slowFileCount {
		name := fmt.Sprint("survey-", index)
		proxy.setFault(fmt.Sprintf("/v1/shared/sha256:%x", sha256.Sum256([]byte(name))), func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			stallRequests(permits)(node, writer, request)
		})
		u.withStdin(name).runCeres(0, "publish", name, "-")
	}
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText(newestCard, "cannot check whether survey-")
	requireEqual(t, requestCount.Load(), 1)
	close(permits)
	page.waitForText(newestCard+" h3", "222\u00a0m from A to B")
	requireEqual(t, requestCount.Load(), slowFileCount)
}

func TestWebPageChecksASmallFileBesideAnUntickedLargeOne(t *testing.T) {
	t.Parallel()
	checkRouteBesideUntickedFile(t, "channel 16")
}

func TestWebPageChecksALargeFileBeforeAnUntickedOne(t *testing.T) {
	t.Parallel()
	checkRouteBesideUntickedFile(t, strings.Repeat("y", 2_100_000))
}

// checkRouteBesideUntickedFile publishes content, which is no map, while the check of an unticked large file is stalled.
func checkRouteBesideUntickedFile(t *testing.T, content string) {
	t.Helper()
	u := startSingleNode(t)
	u.withStdin(makeGridMap(3)).runCeres(0, "publish", "roads", "-")
	page, proxy := openPageThroughProxy(t, u)
	permits := make(chan struct{})
	defer close(permits)
	archive := strings.Repeat("x", 2_000_000)
	proxy.setFault(fmt.Sprintf("/v1/shared/sha256:%x", sha256.Sum256([]byte(archive))), stallRequests(permits))
	u.withStdin(archive).runCeres(0, "publish", "survey", "-")
	page.enterTrip()
	page.waitForText("#shared-list", "survey")
	page.runActions(chromedp.Click("#shared-list [value=survey]"))
	u.withStdin(content).runCeres(0, "publish", "contacts", "-")
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "222\u00a0m from A to B")
}
