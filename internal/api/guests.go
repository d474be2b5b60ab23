package api

import (
	"net/http"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/template"
)

const remedyGuestDevice = "use a member, or restart this device with the invite of `ceres invite`"

// hideStoredSheets keeps a guest token from the files that questions have stored. A proxy does so for a device with a guest's rights.
func hideStoredSheets(routes map[string]map[string]route) {
	for _, path := range []string{"/v1/jobs/{id}", "/v1/jobs/{id}/output", "/v1/jobs/{id}/description"} {
		original := routes[path][http.MethodGet]
		routes[path][http.MethodGet] = route{original.role, func(writer http.ResponseWriter, request request) error {
			if request.credential.role == roleGuest && template.IsStoredSheet(request.jobID) {
				return newError(client.CodeForbidden, "reading the stored file of a sheet needs the node's own token, not a guest token")
			}
			return original.handle(writer, request)
		}}
	}
}

// explainGuestDevice adds to a refusal of a guest why the device's own token has counted as one.
func explainGuestDevice(response *client.Error, used credential) *client.Error {
	if used.role != roleDeviceOwner || response.Code != client.CodeForbidden || !strings.Contains(response.Message, "guest token") {
		return response
	}
	return newError(client.CodeForbidden, "%s. This device's invite gives even its own token only a guest's rights; %s", response.Message, remedyGuestDevice)
}
