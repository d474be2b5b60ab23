package demo

import (
	_ "embed"
	"fmt"
	"math/rand/v2"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/load"
)

// The outputs that the sample inputs must give on every node.
var (
	//go:embed expected/route.json
	expectedRoute []byte
	//go:embed expected/triage.json
	expectedTriage []byte
)

// example is a job whose output the demo shows.
type example struct {
	id          string
	description string
	job         *load.Job
}

// loadExamples returns one job of each example program, the tally first.
func loadExamples(tally client.Program) ([]example, error) {
	route, err := loadSampleJob("route", expectedRoute)
	if err != nil {
		return nil, err
	}
	triage, err := loadSampleJob("triage", expectedTriage)
	return []example{
		{"tally/day-1", "a supply tally", generateTallyJob(tally)},
		{"route/clinic", "a route around flooded roads", route},
		{"triage/photo-1", "a photo triage", triage},
	}, err
}

func loadSampleJob(programName string, expectedOutput []byte) (*load.Job, error) {
	module, err := programs.Load(programName)
	if err != nil {
		return nil, err
	}
	input, err := programs.LoadSample(programName)
	return load.NewJob(client.NewProgram(module), input, expectedOutput), err
}

// generateTallyJob returns random deliveries, with totals that are computed here.
func generateTallyJob(tally client.Program) *load.Job {
	const deliveryCount = 50
	input, expected := []byte("waybill,site,item,quantity received,unit\n"), []byte("site,item,quantity,unit\n")
	for _, site := range []string{"Camp 3", "Camp 7"} {
		for _, supply := range []struct{ item, unit string }{{"Rice", "kg"}, {"Water", "L"}} {
			total := 0
			for waybill := range deliveryCount {
				quantity := 1 + rand.IntN(200)
				total += quantity
				input = fmt.Appendf(input, "WB-%d,%s,%s,%d,%s\n", waybill, site, supply.item, quantity, supply.unit)
			}
			expected = fmt.Appendf(expected, "%s,%s,%d,%s\n", site, supply.item, total, supply.unit)
		}
	}
	return load.NewJob(tally, input, expected)
}
