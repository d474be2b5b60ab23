package sandbox

import (
	"context"
	"fmt"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

// validateInstructions runs wazero's validator. wazero has no call for that alone, but it
// asks for function listeners between validation and compilation, and a panic there ends the call.
func validateInstructions(module []byte) error {
	type validationPassed struct{}
	ctx := context.Background()
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter().WithDebugInfoEnabled(false))
	defer func() {
		_ = runtime.Close(ctx) // it has no instance
		if value := recover(); value != nil && value != (validationPassed{}) {
			panic(value)
		}
	}()
	skipCompilation := experimental.FunctionListenerFactoryFunc(func(api.FunctionDefinition) experimental.FunctionListener { panic(validationPassed{}) })
	if _, err := runtime.CompileModule(experimental.WithFunctionListenerFactory(ctx, skipCompilation), module); err != nil {
		return &InvalidModuleError{Reason: fmt.Sprintf("%.1000s", err)}
	}
	return nil
}

// checkElementBounds rejects a module with an active element segment that exceeds its table.
// No such module can be instantiated, but wazero would skip that segment and all later ones, and run it.
func (m *moduleIndex) checkElementBounds() error {
	for index, segment := range m.elementSegments {
		size, end := getElement(m.tableSizes, uint64(segment.target)), uint64(segment.offset)+uint64(segment.size)
		if segment.isActive() && end > uint64(size) {
			return &InvalidModuleError{Reason: fmt.Sprintf("element segment %d ends at entry %d; table %d has %d entries", index, end, segment.target, size)}
		}
	}
	return nil
}
