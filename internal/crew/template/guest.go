package template

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"strings"

	"cepheid.example/ceres/internal/crew/event"
)

// IsStoredSheet reports whether the event id holds a whole file, which no guest may read.
func IsStoredSheet(id string) bool { return strings.HasPrefix(id, inputPrefix) }

// IsGuestEvent reports whether a guest may store value under id: an answer, a hint or a file.
func IsGuestEvent(id string, value []byte) bool {
	digest := sha256.Sum256(value)
	rest, isAboutTemplate := strings.CutPrefix(id, Prefix)
	template, _, _ := strings.Cut(rest, "/")
	isAnswer := id == event.DeriveID(Prefix+template+answerInfix, value) && json.Unmarshal(value, &answerEvent{}) == nil
	return isAnswer || isAboutTemplate && strings.HasPrefix(rest, template+hintInfix) || id == inputPrefix+hex.EncodeToString(digest[:])
}
