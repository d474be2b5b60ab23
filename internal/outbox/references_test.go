package outbox

import (
	"errors"
	"strconv"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestRepetitionComparesDigestsBeforeNames(t *testing.T) {
	f := newFaultFixture(t)
	digest, otherDigest := model.MakeBlobRef([]byte("09:00")).Digest.String(), model.MakeBlobRef([]byte("09:05")).Digest.String()
	for index, test := range []struct {
		queued, repeated string
		expected         error
	}{
		{"floods@" + digest, digest, nil},
		{digest, "floods@" + digest, nil},
		{"floods@" + digest, "closures@" + digest, nil},
		{"floods", "floods@" + digest, nil},
		{"floods@" + digest, "floods@" + otherDigest, ErrSpecMismatch},
		{"floods@" + digest, otherDigest, ErrSpecMismatch},
		{"floods@" + digest, "closures", ErrSpecMismatch},
	} {
		job := Job{ID: strconv.Itoa(index), Program: testProgram.Digest, Parameters: client.Parameters{SharedInputs: []string{test.queued}}}
		_, err := f.Add(job)
		f.requireNoError(err)
		job.Parameters.SharedInputs = []string{test.repeated}
		if _, err := f.Add(job); !errors.Is(err, test.expected) {
			t.Errorf("Add of %q after %q returned %v; expected %v", test.repeated, test.queued, err, test.expected)
		}
	}
}
