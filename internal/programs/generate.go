//go:build ignore

// This program rebuilds embedded/ from programs/. Its arguments, if any, name
// the programs to rebuild:
//
//	go run -C internal/programs generate.go tally
package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/programs/toolchain"
	"cepheid.example/ceres/internal/protocol/model"
)

func main() {
	names := os.Args[1:]
	for _, name := range names {
		if !slices.ContainsFunc(programs.List(), func(program programs.Program) bool { return program.Name == name }) {
			log.Fatalf("no built-in program is named %q", name)
		}
	}
	goVersion, err := toolchain.GetPinnedGoVersion()
	if err != nil {
		log.Fatal(err)
	}
	for _, program := range programs.List() {
		if len(names) > 0 && !slices.Contains(names, program.Name) {
			continue
		}
		if err := embedProgram(program, goVersion); err != nil {
			log.Fatalf("embed %s: %v", program.Name, err)
		}
	}
}

func embedProgram(program programs.Program, goVersion string) error {
	sourceDirectory := "../../programs/" + program.Name
	module, err := toolchain.CompileModule(sourceDirectory, goVersion)
	if err != nil {
		return err
	}
	sample, err := os.ReadFile(filepath.Join(sourceDirectory, program.SampleName))
	if err != nil {
		return err
	}
	return errors.Join(writeEmbeddedFile(program.Name+".wasm.gz", module), writeEmbeddedFile(program.Name+".sample.gz", sample), recordDigest(program.Name, module))
}

// recordDigest lets later builds recognize the jobs that module has run.
func recordDigest(name string, module []byte) error {
	digests, digest := programs.ListDigests(name), model.MakeBlobRef(module).Digest.String()
	digests = slices.DeleteFunc(digests, func(other string) bool { return other == digest })
	return os.WriteFile(filepath.Join("embedded", name+".digests"), []byte(strings.Join(append(digests, digest), "\n")+"\n"), 0o644)
}

func writeEmbeddedFile(name string, content []byte) error {
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	if err != nil {
		return err
	}
	_, err = writer.Write(content)
	return errors.Join(err, writer.Close(), os.WriteFile(filepath.Join("embedded", name), compressed.Bytes(), 0o644))
}
