package sheet

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	chunkSize = 64 << 10
	// maxPartSize and maxWorkSize keep a job within its time. The second limits
	// the bytes parsed of all parts together.
	maxPartSize = 8 << 20
	maxWorkSize = maxPartSize + 1<<20
	// maxSmallWorkbookSize limits the XML of a workbook whose totals leave memory for all its cells.
	maxSmallWorkbookSize = 1 << 20
	// maxTextCheckSize limits the XML of a workbook whose text formulas are checked, which can double a job's time.
	maxTextCheckSize = maxPartSize / 2
)

var errLargeWorkbook = fmt.Errorf("the workbook has more than %d MiB of XML; save the worksheet as \"CSV UTF-8\"", maxPartSize>>20)

// chunkedFile holds a file of unknown size without the copies that a growing slice leaves behind.
type chunkedFile struct {
	chunks [][]byte
	size   int64
	// remainingReadCount, unless negative, is the number of reads that may still succeed.
	remainingReadCount int
}

func readChunkedFile(input io.Reader) (*chunkedFile, error) {
	file := &chunkedFile{}
	for {
		chunk := make([]byte, chunkSize)
		size, err := io.ReadFull(input, chunk)
		file.chunks, file.size = append(file.chunks, chunk[:size]), file.size+int64(size)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return file, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (f *chunkedFile) ReadAt(buffer []byte, offset int64) (size int, err error) {
	if f.remainingReadCount == 0 {
		return 0, errors.New("its ZIP directory is too large")
	}
	f.remainingReadCount--
	for size < len(buffer) {
		position := offset + int64(size)
		if position < 0 || position >= f.size {
			return size, io.EOF
		}
		chunk := f.chunks[position/chunkSize]
		if chunk == nil {
			return size, errors.New("the workbook is damaged: a part overlaps a picture")
		}
		size += copy(buffer[size:], chunk[position%chunkSize:])
	}
	return size, nil
}

// releasePart frees the chunks that lie wholly inside the data of p.
func (f *chunkedFile) releasePart(p part) {
	if p.offset < 0 || p.compressedSize < 0 || p.compressedSize > f.size {
		return
	}
	for index := (p.offset + chunkSize - 1) / chunkSize; index < min(f.size, p.offset+p.compressedSize)/chunkSize; index++ {
		f.chunks[index] = nil
	}
}

// archive is the ZIP container of a workbook.
type archive struct {
	file  *chunkedFile
	parts []part
	// isLarge means that the XML parts together exceed maxSmallWorkbookSize.
	isLarge bool
	// skipsTextFormulas means that they exceed maxTextCheckSize.
	skipsTextFormulas bool
	// remainingWorkSize is what is left of maxWorkSize.
	remainingWorkSize int
	buffer            [16 << 10]byte
}

func openArchive(input io.Reader) (*archive, error) {
	file, err := readChunkedFile(input)
	if err != nil {
		return nil, err
	}
	// archive/zip reads the directory 4 KiB at a time, and keeps every entry in memory.
	file.remainingReadCount = 32
	reader, err := zip.NewReader(file, file.size)
	if err != nil {
		return nil, fmt.Errorf("the input is not a complete xlsx workbook: %w", err)
	}
	file.remainingReadCount = -1
	parts := make([]part, len(reader.File))
	var xmlSize uint64
	for index, entry := range reader.File {
		parts[index] = makePart(entry)
		if name := strings.ToLower(entry.Name); !strings.HasSuffix(name, ".xml") && !strings.HasSuffix(name, ".rels") {
			file.releasePart(parts[index])
		} else {
			xmlSize += min(entry.UncompressedSize64, maxPartSize)
		}
	}
	if file.size > 1<<20 {
		CollectGarbage() // a job's memory never shrinks, so the rows must reuse the released chunks
	}
	return &archive{file: file, parts: parts, isLarge: xmlSize > maxSmallWorkbookSize, skipsTextFormulas: xmlSize > maxTextCheckSize, remainingWorkSize: maxWorkSize}, nil
}

// openPart refuses a part by its declared size, which partReader enforces.
func (a *archive) openPart(name string) (*xmlScanner, error) {
	for _, p := range a.parts {
		if !strings.EqualFold(strings.ReplaceAll(p.name, `\`, "/"), name) {
			continue
		}
		if p.size > maxPartSize {
			return nil, errLargeWorkbook
		}
		source, err := p.openReader(a.file)
		return &xmlScanner{archive: a, source: source}, err
	}
	return nil, fmt.Errorf("the input is not an xlsx workbook: it has no part %q; save it as xlsx or \"CSV UTF-8\"", name)
}

func (a *archive) chargeXMLSize(size int) error {
	a.remainingWorkSize -= size
	if a.remainingWorkSize < 0 {
		return errLargeWorkbook
	}
	return nil
}

// visitPart calls visit for each start tag of the part name.
func (a *archive) visitPart(name string, visit func(*xmlScanner, tag) error) error {
	scanner, err := a.openPart(name)
	if err != nil {
		return err
	}
	return scanner.visitDescendants(tag{}, func(element tag) error { return visit(scanner, element) })
}
