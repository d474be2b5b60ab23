package roadmap

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/source"
)

// The default and the maximum of how far a stop may be from its road, in metres.
const (
	DefaultMaxOffset = 250
	LargestMaxOffset = 1000
)

// Stop is the start or the end of a route.
type Stop struct {
	Position geo.Position
	// MaxOffset is how far, in metres, Position may be from its road.
	MaxOffset float64
}

// Trip is what a map's own features say about the route.
type Trip struct {
	// Start and End are nil if no Point has that role.
	Start, End *Stop
	// Profile is "" if none is set.
	Profile string
}

// ParseMaxOffset reads a number of metres, or returns DefaultMaxOffset for "".
func ParseMaxOffset(text string) (float64, error) {
	offset, err := strconv.ParseFloat(cmp.Or(text, strconv.Itoa(DefaultMaxOffset)), 64)
	if isInRange := offset >= 0 && offset <= LargestMaxOffset; err != nil || !isInRange {
		return 0, fmt.Errorf("the greatest offset from a road is %.40q; expected 0 to %d metres", text, LargestMaxOffset)
	}
	return offset, nil
}

func isStop(f *source.Feature) bool {
	role := f.Tags.GetValue("role")
	return (role == "start" || role == "end") && f.IsPoint()
}

func (c *checker) addStop(f *source.Feature) error {
	role, stop := f.Tags.GetValue("role"), &c.trip.Start
	if role == "end" {
		stop = &c.trip.End
	}
	if *stop != nil || len(f.Parts) > 1 {
		return fmt.Errorf("exactly one position must have the role %q", role)
	}
	maxOffset, err := ParseMaxOffset(f.Tags.GetValue("max_offset_m"))
	*stop = &Stop{f.GetPositions(f.Parts[0])[0], maxOffset}
	return cmp.Or(err, c.setOptions(f.Tags))
}

// setOptions applies the properties "profile" and "ignore_properties", if present.
func (c *checker) setOptions(tags source.Tags) error {
	for key := range strings.SplitSeq(tags.GetValue("ignore_properties"), ";") {
		c.ignoredKeys[key] = key != ""
	}
	name := tags.GetValue("profile")
	if name == "" {
		return nil
	}
	index, err := FindProfile(name)
	if err != nil {
		return err
	}
	if c.trip.Profile != "" && c.trip.Profile != profiles[index].name {
		return fmt.Errorf(`the property "profile" is both %q and %q`, c.trip.Profile, name)
	}
	c.trip.Profile = profiles[index].name
	return nil
}

// formatDocuments returns t as the JSON documents that it could have been read from.
func (t Trip) formatDocuments() (text []byte) {
	if t.Profile != "" {
		text = fmt.Appendf(text, `{"profile":%q}`, t.Profile)
	}
	for index, stop := range [...]*Stop{t.Start, t.End} {
		if stop != nil {
			text = fmt.Appendf(text, `{"type":"Feature","properties":{"role":%q,"max_offset_m":%v},"geometry":{"type":"Point","coordinates":%s}}`,
				[...]string{"start", "end"}[index], stop.MaxOffset, stop.Position.AppendJSON(nil))
		}
	}
	return text
}
