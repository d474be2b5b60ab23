package export

import (
	"crypto/sha256"
	"encoding/base32"
	"path"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/client"
)

const (
	maxStemSize = 60
	// nameHashSize makes a collision improbable. The exclusive creation of each file would report one.
	nameHashSize = 10
)

var windowsDeviceName = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[0-9]|lpt[0-9])$`)

// generatedID matches the results of client.DeriveJobID and client.GenerateJobID.
var generatedID = regexp.MustCompile(`^([0-9a-f]{24}|[a-z2-7]{26})$`)

// makeFileName returns [DIRECTORY/]STEM.HASH for a job ID, which is split at its last slash.
// The stem of a generated ID is the name of the input file, if the job has one.
// Only the hash of the exact ID and variant keeps names distinct, so a file system may fold case or
// normalize Unicode. A directory's name has no dot, so it equals no file's name.
func makeFileName(job *client.Job, variant string) string {
	digest := sha256.Sum256([]byte(variant + "/" + job.ID))
	directory, base := path.Split(job.ID)
	if job.Origin != nil && job.Origin.FileName != "" && generatedID.MatchString(job.ID) {
		base = job.Origin.FileName
	}
	name := sanitizeName(base) + "." + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:nameHashSize]))
	if directory == "" {
		return name
	}
	return sanitizeName(strings.TrimSuffix(directory, "/")) + "/" + name
}

// sanitizeName keeps letters, marks, digits and inner hyphens, and replaces every other character with an underscore.
func sanitizeName(text string) string {
	const maxUTF16Unit = 0xffff // some FAT drivers refuse surrogate pairs
	var name strings.Builder
	for _, character := range text {
		isKept := unicode.In(character, unicode.Letter, unicode.Mark, unicode.Digit) || character == '-' && name.Len() > 0
		if !isKept || character > maxUTF16Unit {
			character = '_'
		}
		if name.Len()+utf8.RuneLen(character) > maxStemSize {
			break
		}
		name.WriteRune(character)
	}
	if name.Len() == 0 || windowsDeviceName.MatchString(name.String()) {
		name.WriteByte('_')
	}
	return name.String()
}
