package api

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxJSONRequestSize holds a drop filter with 20,000 addresses.
const maxJSONRequestSize = 1 << 20

var jsonContentType = []string{"application/json"}

// writeJSON fails only before it has written anything.
func writeJSON[T any](writer http.ResponseWriter, statusCode int, value T) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	body = append(body, '\n')
	header := writer.Header()
	header["Content-Type"] = jsonContentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(statusCode)
	writer.Write(body)
	return nil
}

func decodeJSON[T any](request request) (T, error) {
	var value T
	decoder := json.NewDecoder(io.LimitReader(request.Body, maxJSONRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		return value, newError(client.CodeInvalidRequest, "request body is not the expected JSON object of at most %d bytes: %v", maxJSONRequestSize, err)
	}
	return value, nil
}

// parseDuration returns fallback for a missing parameter.
func parseDuration(query url.Values, name string, fallback time.Duration) (time.Duration, error) {
	if !query.Has(name) {
		return fallback, nil
	}
	return parseDurationText(name, query.Get(name))
}

func parseDurationText(name, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return 0, newError(client.CodeInvalidRequest, "parameter %s is %.256q; expected a non-negative duration such as 30s", name, text)
	}
	return duration, nil
}

func parseWait(query url.Values) (time.Duration, error) {
	wait, err := parseDuration(query, "wait", 0)
	return min(wait, maxWait), err
}

// checkPayloadSize refuses an oversized body before any of it is read.
func checkPayloadSize(size int64) error {
	if size > model.MaxPayloadSize {
		return newError(client.CodeTooLarge, "request body has %d bytes; program plus input is limited to %d", size, model.MaxPayloadSize)
	}
	return nil
}

func formatDeviceIDs(devices []model.DeviceID) []string {
	ids := make([]string, len(devices))
	for index, device := range devices {
		ids[index] = device.String()
	}
	return ids
}

func convertSpec(spec model.Spec) client.Spec {
	parameters := spec.Parameters.Decode()
	converted := client.Spec{
		Program: spec.Program.Digest.String(), InputSHA256: hex.EncodeToString(spec.Input.Digest[:]), InputSize: int(spec.Input.Size),
		Arguments: parameters.Arguments, Environment: parameters.Environment, NeedsVerification: parameters.NeedsVerification,
	}
	for _, ref := range parameters.SharedInputs {
		converted.SharedInputs = append(converted.SharedInputs, convertContent(ref))
	}
	return converted
}

// convertOutcome returns the JSON form of outcome, which is a pure function of
// it. output holds the output bytes if there are at most client.MaxEmbeddedOutputSize.
func convertOutcome(outcome *model.Outcome, output []byte) *client.Outcome {
	converted := &client.Outcome{
		Kind:         classifyOutcome(outcome),
		Limit:        outcome.Limit.String(),
		ExitCode:     outcome.ExitCode,
		OutputSize:   int(outcome.OutputRef.Size),
		OutputSHA256: hex.EncodeToString(outcome.OutputRef.Digest[:]),
		Stderr:       string(outcome.Stderr),
		Worker:       outcome.Worker.String(),
		ExecutionID:  hex.EncodeToString(outcome.ExecutionID[:]),
		CPUMillis:    outcome.CPUMillis,
	}
	if outcome.Verifier != (model.DeviceID{}) {
		converted.Verifier = outcome.Verifier.String()
	}
	switch {
	case outcome.OutputRef.Size == 0:
		converted.Output = []byte{} // nil and empty must encode alike
	case outcome.OutputRef.Size <= client.MaxEmbeddedOutputSize:
		converted.Output = output
	}
	return converted
}

func classifyOutcome(outcome *model.Outcome) client.Kind {
	if outcome.Limit != model.LimitNone {
		return client.KindLimitExceeded
	}
	return client.KindResult
}
