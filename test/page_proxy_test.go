//go:build linux

package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
)

// linkFault handles a request of the page instead of forwarding it to node.
type linkFault func(node http.Handler, writer http.ResponseWriter, request *http.Request)

func dropRequest(http.Handler, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func dropResponse(node http.Handler, _ http.ResponseWriter, request *http.Request) {
	node.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

// pageProxy is the link between a browser and a node. Its origin outlasts a restart of the node.
type pageProxy struct {
	origin      string
	nodeAddress atomic.Pointer[string]
	faults      sync.Map // a linkFault by URL path
}

// setFault removes the fault of path if fault is nil.
func (p *pageProxy) setFault(path string, fault linkFault) { p.faults.Store(path, fault) }

func (p *pageProxy) connectNode(u user) { p.nodeAddress.Store(new(readAPIAddress(u.t, u))) }

func openPageThroughProxy(t *testing.T, u user) (browser, *pageProxy) {
	proxy := &pageProxy{}
	proxy.connectNode(u)
	node := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: *proxy.nodeAddress.Load()})
			request.Out.Host = request.In.Host
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		value, _ := proxy.faults.Load(request.URL.Path)
		if fault, _ := value.(linkFault); fault != nil {
			fault(node, writer, request)
			return
		}
		node.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy.origin = server.URL
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(proxy.origin), chromedp.SendKeys("#token", decodeJSON[client.SignIn](t, u.runCeres(0, "web", "--json").stdout).Token+"\r"))
	page.waitForText("#today", "Sheets count in the sum of")
	return page, proxy
}
