package cli

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/programs"
)

// isBuiltinJob reports whether job runs input through some release of the built-in program name.
func isBuiltinJob(job *client.Job, name string, input []byte) bool {
	digest := sha256.Sum256(input)
	return name != "" && programs.FindName(job.Spec.Program) == name && job.Spec.InputSHA256 == hex.EncodeToString(digest[:])
}

func describeOtherRelease(name string, job *client.Job) string {
	remedy := "submit it under a new ID"
	if name == sheet.ProgramName {
		remedy = fmt.Sprintf("run `ceres correct %s FILE`", quoteArgument(job.ID))
	}
	return fmt.Sprintf("the job belongs to another release of %s; to run it with this release, %s", name, remedy)
}
