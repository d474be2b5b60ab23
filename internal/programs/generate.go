//go:build ignore

// This program rebuilds embedded/ from examples/. Its arguments, if any, name
// the programs to rebuild. The same toolchain versions give the same bytes.
package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"cepheid.example/ceres/internal/programs"
)

func main() {
	for _, program := range programs.List() {
		if len(os.Args) > 1 && !slices.Contains(os.Args[1:], program.Name) {
			continue
		}
		if err := embedProgram(program); err != nil {
			log.Fatalf("embed %s: %v", program.Name, err)
		}
	}
}

func embedProgram(program programs.Program) error {
	sourceDirectory := "../../examples/" + program.Name
	modulePath := filepath.Join("embedded", program.Name+".wasm")
	defer os.Remove(modulePath)
	if output, err := makeBuildCommand(sourceDirectory, modulePath).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return errors.Join(
		compressFile(modulePath, modulePath+".gz"),
		compressFile(filepath.Join(sourceDirectory, program.SampleName), filepath.Join("embedded", program.Name+".sample.gz")),
	)
}

func makeBuildCommand(sourceDirectory, modulePath string) *exec.Cmd {
	if sources, _ := filepath.Glob(sourceDirectory + "/*.c"); len(sources) > 0 {
		return exec.Command("clang", append(sources, "--target=wasm32", "-O2", "-ffreestanding", "-nostdlib",
			"-Wall", "-Werror", "-Wl,--strip-all,-z,stack-size=4096", "-o", modulePath)...)
	}
	command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", modulePath, sourceDirectory)
	command.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	return command
}

func compressFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	if err != nil {
		return err
	}
	_, err = writer.Write(content)
	return errors.Join(err, writer.Close(), os.WriteFile(targetPath, compressed.Bytes(), 0o644))
}
