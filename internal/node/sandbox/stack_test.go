package sandbox

import (
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
)

// runRecursion recurses to depth in the interpreter, whichever engine this platform uses.
func runRecursion(t *testing.T, depth uint64) error {
	t.Helper()
	runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
	defer runtime.Close(t.Context())
	instance, err := runtime.Instantiate(t.Context(), loadModule(t, "recursion"))
	requireNoError(t, err)
	_, err = instance.ExportedFunction("recurse").Call(t.Context(), depth)
	return err
}

func TestInterpreterCallDepth(t *testing.T) {
	if err := runRecursion(t, maxInterpreterCallDepth-1); err != nil {
		t.Errorf("%d frames: %.100s; expected no error", maxInterpreterCallDepth, err)
	}
	if err := runRecursion(t, maxInterpreterCallDepth); err == nil || !strings.Contains(err.Error(), "stack overflow") {
		t.Errorf("%d frames: error is %.100v; expected a stack overflow", maxInterpreterCallDepth+1, err)
	}
}
