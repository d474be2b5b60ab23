package bench

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxInputSize leaves room for the guest in a job's payload.
const maxInputSize = model.MaxPayloadSize - 4<<10

// Size is an input size in bytes, written with an optional KiB or MiB suffix.
type Size int

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	number, unit := string(text), 1.0
	if prefix, isFound := strings.CutSuffix(number, "KiB"); isFound {
		number, unit = prefix, 1<<10
	} else if prefix, isFound := strings.CutSuffix(number, "MiB"); isFound {
		number, unit = prefix, 1<<20
	}
	value, err := strconv.ParseFloat(number, 64)
	if isInRange := value >= 0 && value*unit <= maxInputSize; err != nil || !isInRange {
		return fmt.Errorf("size is %q; expected 0 to %d bytes, such as 1024, 16KiB or 7.9MiB", text, maxInputSize)
	}
	*s = Size(value * unit)
	return nil
}

// Share is a number from 0 to 1.
type Share float64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Share) UnmarshalText(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	if isInRange := value >= 0 && value <= 1; err != nil || !isInRange {
		return fmt.Errorf("share is %q; expected 0 to 1", text)
	}
	*s = Share(value)
	return nil
}

// splitRange splits "MIN-MAX". A single value is both bounds.
func splitRange(text []byte) (minText, maxText string) {
	minText, maxText, isRange := strings.Cut(string(text), "-")
	if !isRange {
		return minText, minText
	}
	return minText, maxText
}

// SizeRange is written as SIZE or MIN-MAX.
type SizeRange struct{ Min, Max Size }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *SizeRange) UnmarshalText(text []byte) error {
	minText, maxText := splitRange(text)
	if err := r.Min.UnmarshalText([]byte(minText)); err != nil {
		return err
	}
	if err := r.Max.UnmarshalText([]byte(maxText)); err != nil {
		return err
	}
	if r.Min > r.Max {
		return fmt.Errorf("size range %q has its minimum above its maximum", text)
	}
	return nil
}

// DurationRange is written as DURATION or MIN-MAX.
type DurationRange struct{ Min, Max time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *DurationRange) UnmarshalText(text []byte) error {
	minText, maxText := splitRange(text)
	minimum, minErr := time.ParseDuration(minText)
	maximum, maxErr := time.ParseDuration(maxText)
	if minErr != nil || maxErr != nil || minimum <= 0 || minimum > maximum {
		return fmt.Errorf("duration range is %q; expected a positive duration or MIN-MAX, such as 50ms-4s", text)
	}
	*r = DurationRange{minimum, maximum}
	return nil
}
