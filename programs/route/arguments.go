package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// request is what the arguments ask for.
type request struct {
	start, end   *roadmap.Stop
	via          []stop
	profile      string
	maxOffset    string
	options      roadmap.Options
	profileIndex int
	// tableRows has the indexes of the stops from which --distances asks for the distances to all others.
	tableRows []int
	// stops has the start, via and the end, after completeFromMap.
	stops []stop
}

func parseArguments(arguments []string) (*request, error) {
	r := &request{}
	for _, argument := range arguments {
		var err error
		switch name, value, _ := strings.Cut(argument, "="); name {
		case "--from":
			r.start, err = parseStop("the start", value)
		case "--to":
			r.end, err = parseStop("the end", value)
		case "--via":
			var via *roadmap.Stop
			title := "stop " + strconv.Itoa(len(r.via)+1)
			if via, err = parseStop(title, value); err == nil {
				r.via = append(r.via, stop{Stop: *via, title: title})
			}
		case "--distances":
			row, rowErr := strconv.Atoi(value)
			if rowErr != nil {
				row = -1 // completeFromMap refuses it
			}
			r.tableRows = append(r.tableRows, row)
		case "--profile":
			r.profile = strings.ToLower(strings.TrimSpace(value))
		case "--max-offset":
			r.maxOffset = value
		case "--ignore":
			r.options.Ignore = append(r.options.Ignore, value)
		case "--closes":
			r.options.Closes = append(r.options.Closes, value)
		default:
			err = fmt.Errorf("an argument is %.60q; expected --from=LATITUDE,LONGITUDE, --to=LATITUDE,LONGITUDE, "+
				"--via=LATITUDE,LONGITUDE, --profile=NAME, --max-offset=METRES, --ignore=KEY or --closes=KEY=VALUE", argument)
		}
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

func parseStop(title, text string) (*roadmap.Stop, error) {
	latitude, longitude, _ := strings.Cut(text, ",")
	p, err := geo.ParsePosition(strings.TrimSpace(longitude), strings.TrimSpace(latitude))
	if err != nil {
		return nil, fmt.Errorf("%s is %.60q; expected LATITUDE,LONGITUDE in decimal degrees", title, text)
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
			return fmt.Errorf(`the route has no %s; pass %s=LATITUDE,LONGITUDE, or add a Point with the property "role": %[1]q`,
				role, option)
		}
		r.stops = append(r.stops, stop{Stop: *next, title: "the " + role})
		if index == 0 {
			r.stops = append(r.stops, r.via...)
		}
	}
	if len(r.stops) > graph.MaxStopCount {
		return fmt.Errorf("--via is given %d times, and the limit is %d", len(r.via), graph.MaxStopCount-2)
	}
	if slices.ContainsFunc(r.tableRows, func(row int) bool { return row < 0 || row >= len(r.stops) }) {
		return fmt.Errorf("--distances needs the index of a stop, from 0 for the start to %d for the end", len(r.stops)-1)
	}
	for index := 0; index < len(r.stops) && r.maxOffset != "" && err == nil; index++ {
		r.stops[index].MaxOffset, err = roadmap.ParseMaxOffset(r.maxOffset)
	}
	return err
}
