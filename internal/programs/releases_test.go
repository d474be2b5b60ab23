package programs_test

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestFindNameKnowsOnlyBuiltInModules(t *testing.T) {
	expectedNames := map[string]string{"sha256:cf13c6c61b66f7cb36b28785587be1b4adf75a6eb5eacb1dc572c4d1922296e7": "tally", "": ""}
	for _, program := range programs.List() {
		module, err := programs.Load(program.Name)
		if err != nil {
			t.Fatal(err)
		}
		digest := model.MakeBlobRef(module).Digest.String()
		if !slices.Contains(programs.ListDigests(program.Name), digest) {
			t.Errorf("embedded/%s.digests lacks %s, so the next release would not recognize it; run go generate", program.Name, digest)
		}
		if described, size, _ := programs.Describe(program.Name); described != digest || size != len(module) {
			t.Errorf("Describe(%q) = %s, %d; expected %s, the last line of its .digests, and %d", program.Name, described, size, digest, len(module))
		}
		expectedNames[digest] = program.Name
		expectedNames[model.MakeBlobRef(append(module, 0)).Digest.String()] = ""
	}
	for digest, expected := range expectedNames {
		if name := programs.FindName(digest); name != expected {
			t.Errorf("FindName(%q) = %q; expected %q", digest, name, expected)
		}
	}
}
