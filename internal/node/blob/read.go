package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/protocol/model"
)

// ReadStored returns the verified content of ref from the store in directory, without opening or changing that store.
func ReadStored(directory string, ref model.BlobRef) ([]byte, error) {
	files := Store{blobDirectory: filepath.Join(directory, blobDirectoryName)}
	for _, isProgram := range []bool{false, true} {
		path := files.makePath(ref.Digest, &entry{isProgram: isProgram})
		content, err := os.ReadFile(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err == nil && model.MakeBlobRef(content) != ref:
			return nil, fmt.Errorf("%w: %s", ErrCorrupt, path)
		}
		return content, err
	}
	return nil, fmt.Errorf("%w: %s", ErrNotFound, ref.Digest)
}
