package load

import (
	"testing"

	"cepheid.example/ceres/internal/crew/sheet"
)

func TestGeneratedSheetsAreNoInputOfASum(t *testing.T) {
	tally, err := loadProgramCopy("tally")
	if err != nil || sheet.IsResolverInput("load/1", tally.Digest) {
		t.Errorf("program %s, error %v; expected a program that sums ignore", tally.Digest, err)
	}
}
