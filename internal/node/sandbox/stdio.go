package sandbox

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"strings"

	"github.com/tetratelabs/wazero/sys"

	"cepheid.example/ceres/internal/protocol/model"
)

const fileBufferSize = 64 << 10

// abortGuest unwinds the guest from inside a WASI call, as proc_exit does. The
// caller has recorded the cause; the guest must not get to handle it.
func abortGuest() { panic(sys.NewExitError(1)) }

// guestInput is the guest's stdin: the shared inputs, and then the input, which
// is inline or in a file. A read is short only at the end of all of them.
type guestInput struct {
	inline bytes.Reader
	files  []*os.File
	reader io.Reader
	err    error // a failure of this device
}

func (i *guestInput) open(request *executorRequest, sharedInputs []model.BlobRef) error {
	i.inline.Reset(request.input)
	if request.path == "" && len(sharedInputs) == 0 {
		i.reader = &i.inline
		return nil
	}
	refs, paths := sharedInputs, strings.FieldsFunc(request.sharedPaths, func(character rune) bool { return character == 0 })
	if len(paths) != len(refs) {
		return fmt.Errorf("the request has %d paths for %d shared inputs", len(paths), len(refs))
	}
	if request.path != "" {
		refs, paths = append(refs, request.InputRef), append(paths, request.path)
		i.inline.Reset(nil)
	}
	var parts []io.Reader
	for index, path := range paths {
		part, err := i.openFile(path, refs[index])
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	i.reader = bufio.NewReaderSize(io.MultiReader(append(parts, &i.inline)...), fileBufferSize)
	return nil
}

func (i *guestInput) openFile(path string, ref model.BlobRef) (io.Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	i.files = append(i.files, file)
	hash := sha256.New()
	size, err := io.Copy(hash, file)
	if err == nil && model.Digest(hash.Sum(nil)) != ref.Digest {
		err = ErrCorruptInput
	}
	return io.NewSectionReader(file, 0, size), err
}

func (i *guestInput) Read(buffer []byte) (int, error) {
	size, err := io.ReadFull(i.reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return size, io.EOF
	}
	i.err = err
	if err != nil {
		abortGuest()
	}
	return size, nil
}

func (i *guestInput) reset() {
	for _, file := range i.files {
		_ = file.Close() // it was only read
	}
	*i = guestInput{}
}

// guestOutput is the guest's stdout. It stays in memory up to
// model.MaxInlineSize and then moves to the file at path.
type guestOutput struct {
	path   string
	size   int
	inline []byte
	file   *os.File
	writer *bufio.Writer // to file and hash
	hash   hash.Hash
	err    error // a failure of this device
}

func (o *guestOutput) Write(data []byte) (int, error) {
	o.size += len(data)
	switch {
	case o.size > model.MaxOutputSize:
		abortGuest()
	case o.size <= model.MaxInlineSize:
		o.inline = append(o.inline, data...)
	default:
		o.err = o.writeToFile(data)
		if o.err != nil {
			abortGuest()
		}
	}
	return len(data), nil
}

func (o *guestOutput) writeToFile(data []byte) (err error) {
	if o.file == nil {
		o.file, err = os.OpenFile(o.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		o.hash = sha256.New()
		o.writer = bufio.NewWriterSize(io.MultiWriter(o.file, o.hash), fileBufferSize)
		_, _ = o.writer.Write(o.inline) // a bufio.Writer repeats its error
	}
	_, err = o.writer.Write(data)
	return err
}

// finish returns the reference to the output, and the output if it is inline.
func (o *guestOutput) finish() (model.BlobRef, []byte) {
	if o.file == nil {
		return model.MakeBlobRef(o.inline), o.inline
	}
	o.err = errors.Join(o.writer.Flush(), o.file.Close())
	return model.BlobRef{Digest: model.Digest(o.hash.Sum(nil)), Size: uint32(o.size)}, nil
}

func (o *guestOutput) reset() { *o = guestOutput{path: o.path, inline: o.inline[:0]} }

// tailBuffer keeps the last model.MaxStderrSize bytes written to it.
type tailBuffer struct {
	data []byte
}

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data[max(0, len(data)-model.MaxStderrSize):]...)
	b.data = b.data[max(0, len(b.data)-model.MaxStderrSize):]
	return len(data), nil
}
