package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// makeDyingExecutor returns an executor that dies as the Go runtime does, with message, before or after its start.
func makeDyingExecutor(message string, isStarted bool) func([]string) (*exec.Cmd, error) {
	script := "sleep 0.05" // The pool could write its request meanwhile.
	if isStarted {
		script = fmt.Sprintf("printf %q; head -c %d /dev/zero; head -c 1 >/dev/null", startMarker, binary.Size(responseHeader{}))
	}
	return func([]string) (*exec.Cmd, error) {
		return &exec.Cmd{Path: "/bin/sh", Args: []string{"sh", "-c", script + `; echo "$0" >&2; exit 2`, message}}, nil
	}
}

func TestOnlyAHealthyDeviceBlamesTheJobForACrash(t *testing.T) {
	t.Parallel()
	const outOfMemory, busError = "fatal error: runtime: out of memory", "fatal error: fault [signal SIGBUS: bus error]"
	for _, test := range []struct {
		message                             string
		isStarted, passesSelfTest, isBlamed bool
	}{
		{outOfMemory, false, true, false},
		{outOfMemory, true, false, false},
		{outOfMemory, true, true, true},
		{busError, true, true, false},
		{"panic: index out of range", true, false, false},
		{"panic: index out of range", true, true, true},
	} {
		pool := newTestPool(t, Config{})
		compiled := makeBehaviorRequest(t, behaviorExit, 0)
		requireNoError(t, pool.Prepare(t.Context(), compiled.Program, compiled.ProgramPath))
		pool.executorConfig.makeCommand = makeDyingExecutor(test.message, test.isStarted)
		if test.passesSelfTest {
			setSpeed(pool, model.ReferenceSpeed)
		}
		uncompiled := makeRequest(t, loadModule(t, "checksum"), nil)
		err := pool.Prepare(t.Context(), uncompiled.Program, uncompiled.ProgramPath)
		if _, isInvalid := errors.AsType[*InvalidModuleError](err); err == nil || isInvalid != test.isBlamed {
			t.Errorf("%+v: Prepare gave %v", test, err)
		}
		for _, request := range []Request{compiled, uncompiled} {
			if result, err := pool.Run(t.Context(), request); (err == nil) != test.isBlamed || err == nil && result.FailureSource != FailureSourceDevice {
				t.Errorf("%+v: Run gave %+v, %v", test, result, err)
			}
		}
	}
}
