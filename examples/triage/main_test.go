package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/examples/internal/guesttest"
)

func TestMain(m *testing.M) { guesttest.RunTests(m, "triage") }

// drawScene returns green land, in cells of random luma, whose left part is smooth muddy water. The
// land's luma is averaged over blurLength pixels of each row.
func drawScene(width, height int, waterFraction float64, cellSize, blurLength int) image.Image {
	random := rand.New(rand.NewPCG(1, 2))
	scene := image.NewYCbCr(image.Rect(0, 0, width, height), image.YCbCrSubsampleRatio420)
	noise := make([]int, width+blurLength)
	for y := range height {
		if y%cellSize == 0 {
			for x := range noise {
				if noise[x] = noise[max(0, x-1)]; x%cellSize == 0 {
					noise[x] = 60 + random.IntN(50)
				}
			}
		}
		for x := range width {
			sum := 0
			for _, value := range noise[x : x+blurLength] {
				sum += value
			}
			pixel := color.YCbCr{Y: uint8(sum / blurLength), Cb: 110, Cr: 112}
			if float64(x) < waterFraction*float64(width) {
				pixel.Y, pixel.Cb, pixel.Cr = color.RGBToYCbCr(140, 115, uint8(80+10*y/height))
			}
			scene.Y[scene.YOffset(x, y)], scene.Cb[scene.COffset(x, y)], scene.Cr[scene.COffset(x, y)] = pixel.Y, pixel.Cb, pixel.Cr
		}
	}
	return scene
}

func encodeJPEG(tb testing.TB, scene image.Image) []byte {
	tb.Helper()
	var encoded bytes.Buffer
	if err := jpeg.Encode(&encoded, scene, &jpeg.Options{Quality: 90}); err != nil {
		tb.Fatal(err)
	}
	return encoded.Bytes()
}

func readFixture(tb testing.TB, name string) []byte {
	tb.Helper()
	content, err := os.ReadFile("testdata/" + name + ".jpg")
	if err != nil {
		tb.Fatal(err)
	}
	return content
}

type report struct {
	Width, Height int
	WaterFraction *float64 `json:"water_fraction"`
	Blur          float64
	Warning       string
	Position      *struct {
		Latitude, Longitude float64
		Altitude            float64 `json:"altitude_m"`
	}
}

func runTriage(t *testing.T, input []byte) (result report) {
	t.Helper()
	if err := json.Unmarshal(guesttest.RequireOutput(t, input), &result); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestTwelveMegapixels(t *testing.T) {
	result := runTriage(t, encodeJPEG(t, drawScene(4000, 3000, 0.2, 3, 1)))
	if result.Width != 4000 || result.Height != 3000 || *result.WaterFraction != 0.2 || result.Blur != 0 || result.Position != nil {
		t.Errorf("report is %+v with water %v; expected a sharp photo with water 0.2", result, *result.WaterFraction)
	}
}

func TestBlurGrowsWithMotion(t *testing.T) {
	var scores []float64
	for _, blurLength := range []int{1, 6, 30} {
		scores = append(scores, runTriage(t, encodeJPEG(t, drawScene(640, 480, 0, 45, blurLength))).Blur)
	}
	if scores[0] != 0 || scores[1] <= scores[0] || scores[2] <= scores[1] {
		t.Errorf("blur scores are %v; expected 0 and then increasing", scores)
	}
}

// fixtureNames lists the encodings that testdata/generate.sh makes with libjpeg-turbo.
var fixtureNames = []string{"444", "422-restart", "440", "420-separate-scans", "420-progressive", "420-progressive-restart", "grey"}

func TestBlockMeansMatchAFullDecode(t *testing.T) {
	for _, name := range fixtureNames {
		content := readFixture(t, name)
		// image/jpeg rejects the progressive file with restart markers, whose twin has the same pixels.
		reference, referenceErr := jpeg.Decode(bytes.NewReader(readFixture(t, strings.Replace(name, "progressive-restart", "progressive", 1))))
		photo, err := decodePhoto(bytes.NewReader(content))
		if err != nil || referenceErr != nil {
			t.Fatalf("%s: %v, %v", name, err, referenceErr)
		}
		for index, c := range photo.components {
			blockWidth, blockHeight := 8*photo.maxHorizontal/c.horizontalSampling, 8*photo.maxVertical/c.verticalSampling
			for y := 0; y+blockHeight <= photo.height; y += blockHeight {
				for x := 0; x+blockWidth <= photo.width; x += blockWidth {
					expected := averageChannel(reference, index, image.Rect(x, y, x+blockWidth, y+blockHeight)) - 128
					if mean := photo.getMean(index, x/8, y/8); math.Abs(mean-expected) > 1 {
						t.Fatalf("%s: component %d at (%d, %d) has mean %v; expected %v", name, index, x, y, mean, expected)
					}
				}
			}
		}
		if result := runTriage(t, content); result.Width != 131 || result.Height != 77 || (result.WaterFraction == nil) != (name == "grey") {
			t.Errorf("%s: report is %+v", name, result)
		}
	}
}

func averageChannel(source image.Image, channel int, block image.Rectangle) (mean float64) {
	for y := block.Min.Y; y < block.Max.Y; y++ {
		for x := block.Min.X; x < block.Max.X; x++ {
			pixel := color.YCbCrModel.Convert(source.At(x, y)).(color.YCbCr)
			mean += float64([]uint8{pixel.Y, pixel.Cb, pixel.Cr}[channel])
		}
	}
	return mean / float64(block.Dx()*block.Dy())
}

func TestPositions(t *testing.T) {
	// ExifTool wrote these positions, big-endian in the sample and little-endian in the fixtures.
	sample := guesttest.LoadSample(t, "triage")
	const altitudeEntry = "\x00\x05\x00\x01\x00\x00\x00\x01"
	setAltitudeReference := func(reference string) []byte {
		return bytes.Replace(sample, []byte(altitudeEntry+"\x00"), []byte(altitudeEntry+reference), 1)
	}
	for _, test := range []struct {
		input    []byte
		expected string
	}{
		{sample, "-19.6061 34.7402 120.5"},
		{setAltitudeReference("\x02"), "-19.6061 34.7402 120.5"},
		{setAltitudeReference("\x03"), "-19.6061 34.7402 -120.5"},
		{readFixture(t, "444"), "29.9511 -90.0715 -2"},
		{readFixture(t, "440"), "no position: the camera had no GPS fix"},
		{readFixture(t, "grey"), ""},
	} {
		result := runTriage(t, test.input)
		actual := result.Warning
		if p := result.Position; p != nil {
			actual = fmt.Sprint(p.Latitude, p.Longitude, p.Altitude)
		}
		if actual != test.expected {
			t.Errorf("position is %q; expected %q", actual, test.expected)
		}
	}
}

func TestInvalidPhotos(t *testing.T) {
	valid := encodeJPEG(t, drawScene(64, 64, 0, 3, 1))
	frameIndex := bytes.Index(valid, []byte{0xff, markerBaseline})
	replaceAt := func(index int, content ...byte) []byte {
		return slices.Replace(slices.Clone(valid), index, index+len(content), content...)
	}
	for message, input := range map[string][]byte{
		"not a JPEG file":    []byte("\x89PNG\r\n"),
		"truncated":          valid[:len(valid)-200],
		"no image":           {0xff, markerStartOfImage, 0xff, markerEndOfImage},
		"corrupt":            slices.Delete(slices.Clone(valid), len(valid)-400, len(valid)-2),
		"arithmetic":         replaceAt(frameIndex+1, 0xc9),
		"12 bits":            replaceAt(frameIndex+4, 12),
		"65535x65535 pixels": replaceAt(frameIndex+5, 0xff, 0xff, 0xff, 0xff),
		"malformed segment":  replaceAt(frameIndex+11, 0),
	} {
		guesttest.ExpectFailure(t, input, 1, message)
	}
}

func FuzzTriagePhoto(f *testing.F) {
	for _, name := range fixtureNames {
		f.Add(readFixture(f, name))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var output bytes.Buffer
		if err := triagePhoto(bytes.NewReader(input), &output); (err == nil) != json.Valid(output.Bytes()) {
			t.Fatalf("error is %v and output is %q", err, output.Bytes())
		}
	})
}

func FuzzReadPosition(f *testing.F) {
	photo, err := decodePhoto(bytes.NewReader(readFixture(f, "444")))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(photo.exif)
	f.Fuzz(func(t *testing.T, exif []byte) {
		if p, _ := readPosition(exif); p != nil && !(math.Abs(p.latitude) <= 90 && math.Abs(p.longitude) <= 180) {
			t.Fatalf("position %+v is out of range", p)
		}
	})
}
