package main

import (
	"cmp"
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
)

// request is what the arguments ask for.
type request struct {
	start, end   *roadmap.Stop
	profile      string
	maxOffset    string
	options      roadmap.Options
	profileIndex int
	// stops has the start and the end, after completeFromMap.
	stops []stop
}

func parseArguments(arguments []string) (*request, error) {
	r := &request{}
	for _, argument := range arguments {
		var err error
		switch name, value, _ := strings.Cut(argument, "="); name {
		case "--from":
			r.start, err = parseStop("start", value)
		case "--to":
			r.end, err = parseStop("end", value)
		case "--profile":
			r.profile = strings.ToLower(strings.TrimSpace(value))
		case "--max-offset":
			r.maxOffset = value
		case "--ignore":
			r.options.Ignore = append(r.options.Ignore, value)
		case "--closes":
			r.options.Closes = append(r.options.Closes, value)
		default:
			err = fmt.Errorf("an argument is %.60q; expected --from=LATITUDE,LONGITUDE, --to=LATITUDE,LONGITUDE, --profile=NAME, "+
				"--max-offset=METRES, --ignore=KEY or --closes=KEY=VALUE", argument)
		}
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

func parseStop(role, text string) (*roadmap.Stop, error) {
	latitude, longitude, _ := strings.Cut(text, ",")
	p, err := geo.ParsePosition(strings.TrimSpace(longitude), strings.TrimSpace(latitude))
	if err != nil {
		return nil, fmt.Errorf("the %s is %.60q; expected LATITUDE,LONGITUDE in decimal degrees", role, text)
	}
	return &roadmap.Stop{Position: p, MaxOffset: roadmap.DefaultMaxOffset}, nil
}

// completeFromMap takes from trip what the arguments omit.
func (r *request) completeFromMap(trip roadmap.Trip) (err error) {
	r.profileIndex, err = roadmap.FindProfile(cmp.Or(r.profile, trip.Profile, roadmap.GetProfileName(0)))
	if err != nil {
		return err
	}
	for index, next := range [...]*roadmap.Stop{cmp.Or(r.start, trip.Start), cmp.Or(r.end, trip.End)} {
		role, option := [...]string{"start", "end"}[index], [...]string{"--from", "--to"}[index]
		if next == nil {
			return fmt.Errorf(`the route has no %s; pass %s=LATITUDE,LONGITUDE, or add a Point with the property "role": %[1]q`, role, option)
		}
		r.stops = append(r.stops, stop{Stop: *next, title: "the " + role})
	}
	for index := 0; index < len(r.stops) && r.maxOffset != "" && err == nil; index++ {
		r.stops[index].MaxOffset, err = roadmap.ParseMaxOffset(r.maxOffset)
	}
	return err
}
