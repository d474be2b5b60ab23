package outbox

import (
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// isSameProgram reports whether left and right are equal, or releases of one built-in program.
func isSameProgram(left, right model.BlobRef) bool {
	if left == right {
		return true
	}
	name := programs.FindName(left.Digest.String())
	return name != "" && name == programs.FindName(right.Digest.String())
}
