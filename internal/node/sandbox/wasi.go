package sandbox

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
)

// Constants of WASI preview 1.
const (
	errnoBadDescriptor = 8
	errnoFault         = 21
	errnoInvalid       = 28
	errnoNotSocket     = 57

	eventClock = 0
	eventWrite = 2

	clockRealtime    = 0
	flagAbsoluteTime = 1

	subscriptionSize = 48
	eventSize        = 32
	lastDescriptor   = 2 // stderr; a guest cannot open another
)

// guestKey is the context key of the running *guest.
type guestKey struct{}

// instantiateWASI replaces the two functions in which wazero departs from WebAssembly/wasi-testsuite.
func instantiateWASI(ctx context.Context, runtime wazero.Runtime) error {
	const i32 = api.ValueTypeI32
	builder := runtime.NewHostModuleBuilder(wasi_snapshot_preview1.ModuleName)
	wasi_snapshot_preview1.NewFunctionExporter().ExportFunctions(builder)
	builder.NewFunctionBuilder().WithGoModuleFunction(api.GoModuleFunc(func(ctx context.Context, module api.Module, stack []uint64) {
		stack[0] = ctx.Value(guestKey{}).(*guest).pollEvents(module.Memory(), uint32(stack[0]), uint32(stack[1]), uint32(stack[2]), uint32(stack[3]))
	}), []api.ValueType{i32, i32, i32, i32}, []api.ValueType{i32}).Export("poll_oneoff")
	builder.NewFunctionBuilder().WithGoFunction(api.GoFunc(shutDownSocket), []api.ValueType{i32, i32}, []api.ValueType{i32}).Export("sock_shutdown")
	_, err := builder.Instantiate(ctx)
	return err
}

func shutDownSocket(_ context.Context, stack []uint64) {
	if uint32(stack[0]) <= lastDescriptor {
		stack[0] = errnoNotSocket
	} else {
		stack[0] = errnoBadDescriptor
	}
}

// pollEvents implements poll_oneoff. Every descriptor is always ready, so the clock advances only if all subscriptions are timeouts.
func (g *guest) pollEvents(memory api.Memory, subscriptionsOffset, eventsOffset, count, eventCountOffset uint32) (errno uint64) {
	if count == 0 || count > math.MaxUint32/subscriptionSize {
		return errnoInvalid
	}
	subscriptions, hasSubscriptions := memory.Read(subscriptionsOffset, count*subscriptionSize)
	events, hasEvents := memory.Read(eventsOffset, count*eventSize)
	if !hasSubscriptions || !hasEvents {
		return errnoFault
	}
	minDelay := time.Duration(math.MaxInt64)
	for offset := 0; offset < len(subscriptions); offset += subscriptionSize {
		if subscriptions[offset+8] > eventWrite {
			return errnoInvalid
		}
		minDelay = min(minDelay, g.computeDelay(subscriptions[offset:]))
	}
	var eventCount uint32
	for offset := 0; offset < len(subscriptions); offset += subscriptionSize {
		subscription := subscriptions[offset:]
		if g.computeDelay(subscription) > minDelay {
			continue
		}
		var event [eventSize]byte
		copy(event[:8], subscription) // the user data
		event[10] = subscription[8]
		if event[10] != eventClock && binary.LittleEndian.Uint32(subscription[16:]) > lastDescriptor {
			event[8] = errnoBadDescriptor
		}
		copy(events[eventCount*eventSize:], event[:])
		eventCount++
	}
	g.clock += minDelay
	if !memory.WriteUint32Le(eventCountOffset, eventCount) {
		return errnoFault
	}
	return 0
}

// computeDelay returns the time until the event of a subscription.
func (g *guest) computeDelay(subscription []byte) time.Duration {
	if subscription[8] != eventClock {
		return 0
	}
	timeout := time.Duration(min(binary.LittleEndian.Uint64(subscription[24:]), math.MaxInt64))
	if subscription[40]&flagAbsoluteTime == 0 {
		return timeout
	}
	if binary.LittleEndian.Uint32(subscription[16:]) == clockRealtime {
		timeout -= clockOrigin * time.Second
	}
	return max(0, timeout-g.clock)
}
