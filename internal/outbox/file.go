package outbox

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

// A job file is one line, with a JSON header and its CRC-32, followed by the
// input. The header's digests verify the input and the program file.
const (
	formatVersion = 1
	// Version 2 added header.OldSheet.

	// parametersFormatVersion adds header.Parameters, without which a release would submit another job.
	parametersFormatVersion = 3
	// progressFormatVersion adds header.Progress, without which a release would submit a rejected job, or another one.
	progressFormatVersion = 4
	// draftFormatVersion adds header.Draft.
	draftFormatVersion = 5
	// maxStoredRejectionLength, in characters, keeps a header below maxHeaderSize.
	maxStoredRejectionLength = 2000
	maxHeaderSize            = 64 << 10
	jobSuffix                = ".job"
	programSuffix            = ".wasm"
)

type header struct {
	Version  int
	ID       string
	Spec     model.Spec
	Draft    *sheet.Draft `json:",omitempty"`
	Sequence uint64       `json:",omitempty"`
	// OldSheet is only read.
	OldSheet   *oldSheet        `json:"Sheet,omitempty"`
	Parameters storedParameters `json:",omitzero"`
	FileName   string           `json:",omitempty"`
	Time       time.Time        `json:",omitzero"`
	RequestKey string           `json:",omitempty"`
	Progress   progress         `json:",omitzero"`
}

// storedParameters has the fields of client.Parameters, under names that a change of the API leaves alone.
type storedParameters struct {
	Arguments         []string          `json:"arguments,omitempty"`
	Environment       map[string]string `json:"environment,omitempty"`
	SharedInputs      []string          `json:"shared,omitempty"`
	NeedsVerification bool              `json:"verify,omitempty"`
}

func formatJobFileName(id string) string {
	key := model.HashJobID(id)
	return hex.EncodeToString(key[:]) + jobSuffix
}

func formatProgramFileName(program model.BlobRef) string {
	return hex.EncodeToString(program.Digest[:]) + programSuffix
}

func encodeJobFile(entry *Entry, input []byte) ([]byte, error) {
	fields := header{Version: formatVersion, ID: entry.ID, Spec: entry.Spec, Parameters: storedParameters(entry.Parameters), FileName: entry.FileName, Time: entry.queueTime}
	fields.RequestKey = entry.requestKey
	if entry.Parameters.HasParameters() {
		fields.Version = parametersFormatVersion
	}
	if entry.Rejection != "" || entry.SharedDigests != nil || entry.ClosureVersions != nil {
		fields.Version, fields.Progress = progressFormatVersion, entry.progress
		fields.Progress.Rejection = fmt.Sprintf("%.*s", maxStoredRejectionLength, entry.Rejection)
	}
	if entry.Sheet != nil {
		fields.Version, fields.Draft, fields.Sequence = draftFormatVersion, entry.Sheet, entry.sequence
	}
	encoded, err := json.Marshal(fields)
	return append(formatHeaderLine(encoded), input...), err
}

func formatHeaderLine(encoded []byte) []byte {
	return fmt.Appendf(nil, "%s\t%08x\n", encoded, crc32.ChecksumIEEE(encoded))
}

func decodeHeader(fileName string, content io.Reader) (header, error) {
	var decoded header
	line, err := bufio.NewReader(io.LimitReader(content, maxHeaderSize)).ReadBytes('\n')
	if err != nil {
		return header{}, fmt.Errorf("read header: %w", err)
	}
	encoded, _, _ := bytes.Cut(line, []byte("\t"))
	switch err := json.Unmarshal(encoded, &decoded); {
	case !bytes.Equal(line, formatHeaderLine(encoded)):
		return header{}, errors.New("header checksum mismatch")
	case err != nil:
		return header{}, fmt.Errorf("decode header: %w", err)
	case decoded.Version < formatVersion || decoded.Version > draftFormatVersion:
		return header{}, fmt.Errorf("format version is %d; expected %d to %d", decoded.Version, formatVersion, draftFormatVersion)
	case formatJobFileName(decoded.ID) != fileName:
		return header{}, errors.New("job ID does not match the file name")
	}
	return decoded, nil
}

func readHeader(directory, fileName string) (header, error) {
	file, err := os.Open(filepath.Join(directory, fileName))
	if err != nil {
		return header{}, err
	}
	defer file.Close()
	return decodeHeader(fileName, file)
}

// readEntry returns a rejected entry, with fileName as its ID, if the header cannot be read.
func readEntry(directory, fileName string) Entry {
	decoded, err := readHeader(directory, fileName)
	if err != nil {
		rejection := fmt.Sprintf("%v: %s: %v", errCorrupt, filepath.Join(directory, fileName), err)
		return Entry{ID: fileName, fileName: fileName, LacksHeader: true, progress: progress{Rejection: rejection}}
	}
	entry := Entry{
		ID: decoded.ID, Spec: decoded.Spec, Parameters: client.Parameters(decoded.Parameters), FileName: decoded.FileName,
		progress: decoded.Progress, fileName: fileName, queueTime: decoded.Time, requestKey: decoded.RequestKey, Sheet: decoded.Draft, sequence: decoded.Sequence,
	}
	if old := decoded.OldSheet; old != nil {
		entry.Sheet, entry.sequence, entry.queueTime = old.convert(decoded.ID), old.Sequence, old.Time
	}
	return entry
}

// errCorrupt marks a file that no retry can repair.
var errCorrupt = errors.New("outbox file is corrupt")

// readBlob returns the last ref.Size bytes of path, if they match ref.
func readBlob(path string, ref model.BlobRef) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	content = getLastBytes(content, ref.Size)
	if err != nil || model.MakeBlobRef(content) != ref {
		return nil, fmt.Errorf("%w: %s is missing or does not match %s", errCorrupt, path, ref.Digest)
	}
	return content, nil
}

func getLastBytes(content []byte, size uint32) []byte {
	return content[max(0, int64(len(content))-int64(size)):]
}
