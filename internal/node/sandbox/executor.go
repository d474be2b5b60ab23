package sandbox

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"time"

	"cepheid.example/ceres/internal/node/android"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxExecutorMemory caps what an executor allocates besides linear memory: the
// compiler's data, machine code, tables and the guest's call stack.
const maxExecutorMemory = 256 << 20

// RunExecutorIfRequested serves a Pool and exits if this process was started as
// an executor. Otherwise it returns at once.
func RunExecutorIfRequested() {
	version, isRequested := os.LookupEnv(executorVariable)
	if !isRequested {
		return
	}
	_, arguments := android.SplitArguments()
	err := serveRequests(version, arguments)
	if !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// executor is the state of an executor process.
type executor struct {
	cache    diskCache
	programs map[model.Digest]*loadedProgram
	guest    *guest
	// responseTime is the CPU clock at the latest response, from which the pool counts too.
	responseTime time.Duration
}

func serveRequests(version string, arguments []string) error {
	settings, err := parseExecutorSettings(version, arguments)
	if err != nil {
		return err
	}
	signal.Ignore(os.Interrupt) // Ctrl-C reaches the whole process group; the parent decides
	debug.SetMemoryLimit(int64(settings.memoryCap / 2))
	guest, err := newGuest(settings.outputPath)
	if err != nil {
		return err
	}
	if err := limitProcess(settings.memoryCap); err != nil {
		return fmt.Errorf("limit the executor to %d bytes of memory: %w", settings.memoryCap, err)
	}
	if settings.isCompiler {
		lowerPriority()
	}
	announcement := executorResponse{responseHeader: responseHeader{Confinement: restrictAccess(settings)}}
	state := executor{cache: diskCache{settings.cacheDirectory}, programs: map[model.Digest]*loadedProgram{}, guest: guest}
	stream := frameStream{reader: bufio.NewReaderSize(os.Stdin, maxRetainedFrameSize), writer: os.Stdout}
	if err := stream.writeAnnouncement(&announcement); err != nil {
		return err
	}
	for {
		if err := state.serveBatch(&stream); err != nil {
			return err
		}
	}
}

func (e *executor) serveBatch(stream *frameStream) error {
	requests, err := stream.readRequests()
	if err != nil {
		return err
	}
	batchStartTime := e.responseTime
	for index, hasNext := 0, true; hasNext; index++ {
		response, err := e.handleRequest(&requests[index])
		if err != nil {
			response = encodeError(err)
		}
		if response.ProcessTime == 0 {
			response.ProcessTime = readOwnCPUClock()
		}
		// After any other response the pool moves or removes the output file.
		isPlainResult := err == nil && response.Limit == model.LimitNone && response.OutputRef.IsInline()
		hasNext = requests[index].HasNext && isPlainResult && response.ProcessTime-batchStartTime <= maxBatchCPUTime
		response.HasNext, e.responseTime = hasNext, response.ProcessTime
		if err := stream.writeResponse(&response); err != nil {
			return err
		}
		e.guest.reset() // after the response, where the job does not wait for it
	}
	return nil
}

func (e *executor) handleRequest(request *executorRequest) (response executorResponse, err error) {
	digest := request.Program.Digest
	switch request.Operation {
	case operationCompile:
		err = compileProgram(e.cache, request.Program, request.path)
		e.cache.evictEntries(request.CacheCapacity, digest)
	case operationLoad:
		var program *loadedProgram
		program, err = loadProgram(e.cache, request.Program)
		if err == nil {
			e.programs[digest] = program
			debug.FreeOSMemory()
		}
	case operationUnload:
		err = e.programs[digest].close()
		delete(e.programs, digest)
	case operationMeasure, operationMeasureSustained:
		response.Speed, err = measureSpinSpeed(e.guest, request.Operation == operationMeasureSustained)
	case operationRun:
		return e.guest.run(e.programs[digest], request)
	}
	return response, err
}

// errorsByStatus lists the errors that keep their identity across the pipe.
var errorsByStatus = map[status]error{
	statusUnusableEntry:  errUnusableEntry,
	statusCorruptProgram: ErrCorruptProgram,
	statusCorruptInput:   ErrCorruptInput,
}

func encodeError(err error) (response executorResponse) {
	response.Status, response.message = statusDeviceFailure, []byte(err.Error())
	if invalid, ok := errors.AsType[*InvalidModuleError](err); ok {
		response.Status, response.Limit, response.message = statusInvalidModule, invalid.Limit, []byte(invalid.Reason)
	}
	for status, sentinel := range errorsByStatus {
		if errors.Is(err, sentinel) {
			response.Status = status
		}
	}
	return response
}

func decodeError(response *executorResponse) error {
	switch response.Status {
	case statusOK:
		return nil
	case statusInvalidModule:
		return &InvalidModuleError{Reason: string(response.message), Limit: response.Limit}
	case statusDeviceFailure:
		return fmt.Errorf("executor failed: %s", response.message)
	default:
		return errorsByStatus[response.Status]
	}
}
