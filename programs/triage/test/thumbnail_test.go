package triage_test

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"testing"
)

// averageLuma returns the mean of the pixels of photo in one cell of a grid of the given size.
func averageLuma(photo image.Image, cell, grid image.Point) float64 {
	size, sum, count := photo.Bounds().Size(), 0.0, 0.0
	for y := cell.Y * size.Y / grid.Y; y < max((cell.Y+1)*size.Y/grid.Y, cell.Y*size.Y/grid.Y+1); y++ {
		for x := cell.X * size.X / grid.X; x < max((cell.X+1)*size.X/grid.X, cell.X*size.X/grid.X+1); x++ {
			sum, count = sum+float64(color.GrayModel.Convert(photo.At(x, y)).(color.Gray).Y), count+1
		}
	}
	return sum / count
}

func TestThumbnailShowsThePhoto(t *testing.T) {
	noise := image.NewGray(image.Rect(0, 0, 160, 120))
	for index := range noise.Pix {
		noise.Pix[index] = uint8(255 * rand.IntN(2))
	}
	for name, test := range map[string]struct {
		scene   image.Image
		maxSize int
	}{
		"landscape": {drawScene(640, 480, 0.4, 40, 1), 4000}, "portrait": {drawScene(300, 900, 0.5, 30, 1), 4000},
		"one pixel": {image.NewGray(image.Rect(0, 0, 1, 1)), 500}, "noise": {noise, 16000},
	} {
		content := runTriage(t, encodeJPEG(t, test.scene)).Thumbnail
		thumbnail, err := jpeg.Decode(bytes.NewReader(content))
		if err != nil || len(content) > test.maxSize {
			t.Fatalf("%s: the thumbnail has %d bytes and the error %v; expected at most %d", name, len(content), err, test.maxSize)
		}
		grid, squareSum := thumbnail.Bounds().Size(), 0.0
		for index := range grid.X * grid.Y {
			cell := image.Pt(index%grid.X, index/grid.X)
			squareSum += math.Pow(averageLuma(thumbnail, cell, grid)-averageLuma(test.scene, cell, grid), 2)
		}
		if deviation := math.Sqrt(squareSum / float64(grid.X*grid.Y)); deviation > 16 || name != "noise" && deviation > 5 {
			t.Errorf("%s: the luma of the thumbnail of %v pixels deviates by %.1f from the photo's", name, grid, deviation)
		}
		if red, green, blue, _ := thumbnail.At(10, 10).RGBA(); name == "landscape" && (red < green || green < blue+20<<8) {
			t.Errorf("the muddy water has the colour %v", thumbnail.At(10, 10))
		}
	}
}
