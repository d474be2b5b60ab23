package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// formatArguments returns the JSON documents for --from=LAT,LON, --to=LAT,LON and --profile=NAME.
func formatArguments(arguments []string) (documents string, err error) {
	for _, argument := range arguments {
		name, value, _ := strings.Cut(argument, "=")
		if name == "--profile" {
			documents += `{"profile":` + strconv.Quote(value) + "}"
			continue
		}
		role := map[string]string{"--from": "start", "--to": "end"}[name]
		latitudeText, longitudeText, _ := strings.Cut(value, ",")
		latitude, latitudeErr := strconv.ParseFloat(strings.TrimSpace(latitudeText), 64)
		longitude, longitudeErr := strconv.ParseFloat(strings.TrimSpace(longitudeText), 64)
		if isInRange := math.Abs(latitude) <= 90 && math.Abs(longitude) <= 180; role == "" || latitudeErr != nil || longitudeErr != nil || !isInRange {
			return "", fmt.Errorf("an argument is %.60q; expected --from=LATITUDE,LONGITUDE or --to=LATITUDE,LONGITUDE in decimal degrees, or --profile=NAME", argument)
		}
		documents += fmt.Sprintf(`{"type":"Feature","properties":{"role":%q},"geometry":{"type":"Point","coordinates":[%v,%v]}}`, role, longitude, latitude)
	}
	return documents, nil
}
