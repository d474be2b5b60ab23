package api

import (
	"net/http"
	"testing"
	"time"
)

func TestGuestPublishesOnlyInputs(t *testing.T) {
	f := newFixture(t)
	f.sendRequest("PUT", "/v1/shared/resize", string(testModule), http.StatusOK)
	f.token = signGuestToken(f.server.GetToken(), time.Now().Add(time.Hour))
	f.sendRequest("PUT", "/v1/shared/floods", "input", http.StatusOK)
	f.sendRequest("POST", "/v1/jobs?program=resize&shared=floods&arg=1&env=A=B&wait=1s", "", http.StatusOK)
	f.sendRequest("PUT", "/v1/shared/resize", string(testModule)+"2", http.StatusForbidden)
	f.sendRequest("PUT", "/v1/shared/resize", "input", http.StatusForbidden)
	f.sendRequest("DELETE", "/v1/shared/resize", "", http.StatusForbidden)
}
