package identity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"cepheid.example/ceres/internal/node/atomicfile"
)

// Conventional names of the key files in a data directory.
const (
	AdministratorFileName = "admin-key"
	DeviceFileName        = "device-key"
)

// A key file is its kind, a version byte, the body and a CRC-32 of all three.
const (
	administratorFileKind = "ceres administrator key\n"
	deviceFileKind        = "ceres device key\n"
	fileVersion           = 1
	checksumSize          = crc32.Size
	maxKeyFileSize        = 4096
)

// ErrCorruptFile reports a key file that is truncated or fails its checksum.
var ErrCorruptFile = errors.New("key file is corrupt")

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func removeChecksum(data []byte) (body []byte, isIntact bool) {
	if len(data) < checksumSize {
		return nil, false
	}
	body = data[:len(data)-checksumSize]
	return body, crc32.ChecksumIEEE(body) == binary.BigEndian.Uint32(data[len(body):])
}

func encodeKeyFile(kind string, body []byte) []byte {
	return appendChecksum(slices.Concat([]byte(kind), []byte{fileVersion}, body))
}

func decodeKeyFile(data []byte, kind string, bodySize int) ([]byte, error) {
	data, isIntact := removeChecksum(data)
	if !isIntact {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorruptFile)
	}
	data, hasKind := bytes.CutPrefix(data, []byte(kind))
	switch {
	case !hasKind || len(data) == 0:
		return nil, fmt.Errorf("%w: expected the header %q", ErrCorruptFile, kind)
	case data[0] != fileVersion:
		return nil, fmt.Errorf("format version is %d, this build supports version %d", data[0], fileVersion)
	case len(data)-1 != bodySize:
		return nil, fmt.Errorf("%w: body is %d bytes, expected %d", ErrCorruptFile, len(data)-1, bodySize)
	}
	return data[1:], nil
}

func readKeyFile(path, kind string, bodySize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize))
	err = errors.Join(err, file.Close())
	if err != nil {
		return nil, err
	}
	body, err := decodeKeyFile(data, kind, bodySize)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return body, nil
}

func writeKeyFile(path, kind string, body []byte) error {
	return atomicfile.Write(path, encodeKeyFile(kind, body))
}
