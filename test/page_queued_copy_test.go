//go:build linux

package test

import (
	"net/http"
	"strings"
	"testing"
)

// The outbox prints the ID of the assigned delivery, and saves the copy under another.
func TestWebPageShowsTheQuestionOfAQueuedCopy(t *testing.T) {
	t.Parallel()
	u := startSingleNode(t)
	id, _ := u.sendFile(0, "waybill.csv", "site,item,quantity\nHilltop,Rice,5\n", "submit", "tally", "--add")
	u.runCeres(0, "assign", "2020-01-08", id)
	page, proxy := openPageThroughProxy(t, u)
	proxy.setFault("/v1/sheets", func(node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.URL.Query().Get("queue") != "true" {
			refuseRequest(node, writer, request)
			return
		}
		node.ServeHTTP(writer, request)
	})
	page.runScript(`import("/uploads.js").then(({addUpload}) => addUpload({program: "tally", name: "waybill.csv",
		content: new Blob(["site,item,quantity\nHilltop,Rice,5\n"]), submittedOn: "` + strings.Split(id, "/")[1] + `", answers: {add: "true"}}))`)
	page.waitForText(newestCard, "Count it on this day too")

	// The sum of its day still decides about the assigned delivery.
	page.runScript(`document.querySelector("#sum-day").value = "2020-01-08"; import("/sum.js").then(({reloadSum}) => reloadSum())`)
	page.waitForCondition(`(window.confirm = () => true,
		[...document.querySelectorAll("#sum-sheets button")].find(button => button.textContent === "Withdraw").click(), true)`)
	waitUntil(t, "the assigned delivery is withdrawn", func() bool {
		return strings.Contains(u.runCeres(0, "sum", "2020-01-08", "--json").stdout, `"withdrawn"`)
	})
}
