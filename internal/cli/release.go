package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/sheet"
)

// outputPrefixes holds how the output of each built-in program for crews starts, in every release.
var outputPrefixes = map[string]string{
	sheet.ProgramName: "site,item,quantity,unit\n",
	"route":           `{"type":"FeatureCollection"`,
	"triage":          `{"width":`,
}

// isOutcomeOf reports whether some release of the built-in program name wrote
// output or stderr. A job's spec cannot tell, because the digest changes with each release.
func isOutcomeOf(name string, output []byte, stderr string) bool {
	prefix, isKnown := outputPrefixes[name]
	return isKnown && (bytes.HasPrefix(output, []byte(prefix)) || strings.HasPrefix(stderr, name+": "))
}

func hasInput(job *client.Job, input []byte) bool {
	digest := sha256.Sum256(input)
	return job.Spec.InputSHA256 == hex.EncodeToString(digest[:])
}

func describeOtherRelease(name string, job *client.Job) string {
	remedy := "submit it under a new ID"
	if name == sheet.ProgramName {
		remedy = fmt.Sprintf("run `ceres correct %s FILE`", quoteArgument(job.ID))
	}
	return fmt.Sprintf("another release of %s has run this job; to run it with this release, %s", name, remedy)
}
