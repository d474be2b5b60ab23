// Triage scores a drone photo for likely water and for blur, and reports its
// EXIF position, so that a crew can decide which photos to look at first.
//
// Both scores are heuristics of colour and texture. Sky, bare soil and tarmac
// can count as water, and rough water can be missed.
//
// The input is a JPEG file and the output is one JSON object.
//
// Program and photo share one size limit, so this package does not import fmt
// or encoding/json, which would add a third to the program.
package main

import (
	"io"
	"math"
	"os"
	"strconv"
)

const (
	// maxWaterTexture is the block texture, as defined at component.textures, below which a surface is smooth.
	maxWaterTexture = 48
	// sharpDetailRatio is the share of fine detail from which the blur score is 0.
	sharpDetailRatio = 0.4
)

func main() {
	if err := triagePhoto(os.Stdin, os.Stdout); err != nil {
		_, _ = os.Stderr.WriteString("triage: " + err.Error() + "\n")
		os.Exit(1)
	}
}

func triagePhoto(input io.Reader, output io.Writer) error {
	photo, err := decodePhoto(input)
	if err != nil {
		return err
	}
	waterFraction := "null" // for a greyscale photo
	if len(photo.components) == 3 {
		waterFraction = formatScore(scoreWater(photo))
	}
	_, err = io.WriteString(output, `{"width":`+strconv.Itoa(photo.width)+`,"height":`+strconv.Itoa(photo.height)+
		`,"water_fraction":`+waterFraction+`,"blur":`+formatScore(scoreBlur(photo))+","+formatPosition(readPosition(photo.exif))+
		`,"note":"water_fraction and blur are heuristic estimates from 0 to 1"}`+"\n")
	return err
}

// formatPosition returns JSON members. The text of err never comes from the photo.
func formatPosition(p *position, err error) string {
	switch {
	case err != nil:
		return `"position":null,"warning":` + strconv.Quote("no position: "+err.Error())
	case p == nil:
		return `"position":null`
	}
	members := `"latitude":` + formatNumber(p.latitude) + `,"longitude":` + formatNumber(p.longitude)
	if p.altitude != nil {
		members += `,"altitude_m":` + formatNumber(*p.altitude)
	}
	return `"position":{` + members + "}"
}

func formatScore(score float64) string { return formatNumber(math.Round(score*1000) / 1000) }

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// scoreWater returns the share of 8x8 blocks that are smooth and have a colour of water.
func scoreWater(photo *photo) float64 {
	columnCount, rowCount := divideRoundingUp(photo.width, 8), divideRoundingUp(photo.height, 8)
	luma := photo.components[0]
	waterCount := 0
	for row := range rowCount {
		for column := range columnCount {
			if luma.textures[photo.getBlockIndex(luma, column, row)] < maxWaterTexture &&
				isWaterColour(photo.getMean(0, column, row)+128, photo.getMean(1, column, row), photo.getMean(2, column, row)) {
				waterCount++
			}
		}
	}
	return float64(waterCount) / float64(columnCount*rowCount)
}

// isWaterColour takes luma from 0 to 255 and chroma centred on 0.
func isWaterColour(luma, blueChroma, redChroma float64) bool {
	isBlue := blueChroma >= 3 && redChroma <= -2
	isMuddy := blueChroma <= -4 && blueChroma >= -35 && redChroma >= 2 && redChroma <= 25
	return luma >= 25 && luma <= 190 && (isBlue || isMuddy)
}

// scoreBlur compares fine with coarse luma detail. It takes the worse direction,
// because motion blurs only one. A photo with no detail counts as blurred.
func scoreBlur(photo *photo) float64 {
	var fine, total [2]float64
	for index, energy := range photo.lumaEnergies {
		for direction, frequency := range [2]int{index % 8, index / 8} {
			if frequency >= 1 {
				total[direction] += float64(energy)
			}
			// A plain gradient, which survives any blur, has only odd frequencies.
			if frequency >= 2 && frequency%2 == 0 {
				fine[direction] += float64(energy)
			}
		}
	}
	detailRatio := math.Sqrt(min(fine[0]/max(1, total[0]), fine[1]/max(1, total[1])))
	return max(0, 1-detailRatio/sharpDetailRatio)
}
