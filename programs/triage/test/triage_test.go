// Package triage_test is apart from the source, because Go rejects C files in a package without cgo.
package triage_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

// Markers of ITU-T T.81, table B.1.
const (
	markerBaseline     = 0xc0
	markerHuffman      = 0xc4
	markerStartOfImage = 0xd8
	markerEndOfImage   = 0xd9
	markerStartOfScan  = 0xda
	markerQuantization = 0xdb
	markerExif         = 0xe1
	markerAdobe        = 0xee
	markerComment      = 0xfe
)

func TestMain(m *testing.M) { guesttest.RunCTests(m, "triage", "..") }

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
	Width, Height           int
	WaterFraction           *float64 `json:"water_fraction"`
	UnreliableWaterFraction *float64 `json:"unreliable_water_fraction"`
	Blur                    float64
	Warning                 string
	Thumbnail               []byte
	Position                *struct {
		Latitude, Longitude float64
		Altitude            *float64 `json:"altitude_m"`
	}
}

func runTriage(t *testing.T, input []byte) (result report) {
	t.Helper()
	if err := json.Unmarshal(guesttest.RequireOutput(t, input), &result); err != nil {
		t.Fatal(err)
	}
	return result
}

// insertSegments returns photo with count copies of a segment after its first marker.
func insertSegments(photo []byte, marker byte, content []byte, count int) []byte {
	segment := append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(len(content)+2)), content...)
	return slices.Insert(slices.Clone(photo), 2, bytes.Repeat(segment, count)...)
}

func TestTwelveMegapixelsInEightMegabytes(t *testing.T) {
	const commentSize = 65533
	photo := encodeJPEG(t, drawScene(4000, 3000, 0.2, 45, 1))
	result := runTriage(t, insertSegments(photo, markerComment, make([]byte, commentSize), (8_000_000-len(photo))/commentSize+1))
	if result.Width != 4000 || result.Height != 3000 || math.Abs(*result.WaterFraction-0.2) > 0.05 || result.Blur != 0 || result.Position != nil {
		t.Errorf("report is %+v with water %v; expected a sharp photo with water 0.2", result, *result.WaterFraction)
	}
}

// drawCarPark returns smooth asphalt with white lines, blue-grey as under a clear sky.
func drawCarPark() image.Image {
	scene := image.NewRGBA(image.Rect(0, 0, 640, 480))
	for y := range 480 {
		for x := range 640 {
			pixel := color.RGBA{98, 104, 114, 255}
			if x%64 < 3 && y%240 < 160 || y%240/3 == 26 {
				pixel = color.RGBA{225, 225, 225, 255}
			}
			scene.SetRGBA(x, y, pixel)
		}
	}
	return scene
}

func TestWaterRanksAboveAsphalt(t *testing.T) {
	previous := *runTriage(t, encodeJPEG(t, drawCarPark())).WaterFraction
	for _, expected := range []float64{0.15, 0.4, 0.7} {
		actual := *runTriage(t, encodeJPEG(t, drawScene(640, 480, expected, 5, 1))).WaterFraction
		if actual <= previous || math.Abs(actual-expected) > 0.1 {
			t.Errorf("water_fraction is %v; expected about %v, and above the drier scene's %v", actual, expected, previous)
		}
		previous = actual
	}
}

func TestWaterFractionMatchesPyTorch(t *testing.T) {
	// PyTorch reads pixels that are rounded to 8-bit RGB, and the module does not.
	const tolerance = 0.01
	content, err := os.ReadFile("testdata/inference/water_fractions.json")
	if err != nil {
		t.Fatal(err)
	}
	var expectedFractions map[string]float64
	err = json.Unmarshal(content, &expectedFractions)
	if err != nil || len(expectedFractions) == 0 {
		t.Fatalf("water_fractions.json has %d entries and error %v; run training/write_fixtures.py", len(expectedFractions), err)
	}
	for name, expected := range expectedFractions {
		actual := getWaterEstimate(runTriage(t, readFixture(t, "inference/"+name)))
		if math.Abs(actual-expected) > tolerance {
			t.Errorf("%s: water_fraction is %v; expected %v", name, actual, expected)
		}
	}
}

func TestOrientationIsApplied(t *testing.T) {
	const width, height = 320, 240
	upright := image.NewRGBA(image.Rect(0, 0, width, height))
	draw.Draw(upright, upright.Rect, drawScene(width, height, 0.3, 3, 1), image.Point{}, draw.Src)
	draw.Draw(upright, image.Rect(0, 0, width, 80), image.NewUniform(color.RGBA{130, 165, 210, 255}), image.Point{}, draw.Src)
	expected := *runTriage(t, encodeJPEG(t, upright)).WaterFraction
	// Each function maps a pixel of upright to the stored pixel (Exif 3.0, Orientation).
	for orientation, mapPixel := range map[int64]func(x, y int) (int, int){
		2: func(x, y int) (int, int) { return width - 1 - x, y },
		3: func(x, y int) (int, int) { return width - 1 - x, height - 1 - y },
		4: func(x, y int) (int, int) { return x, height - 1 - y },
		5: func(x, y int) (int, int) { return y, x },
		6: func(x, y int) (int, int) { return y, width - 1 - x },
		7: func(x, y int) (int, int) { return height - 1 - y, width - 1 - x },
		8: func(x, y int) (int, int) { return height - 1 - y, x },
	} {
		stored := image.NewRGBA(upright.Rect)
		if orientation >= 5 {
			stored = image.NewRGBA(image.Rect(0, 0, height, width))
		}
		for y := range height {
			for x := range width {
				storedX, storedY := mapPixel(x, y)
				stored.Set(storedX, storedY, upright.At(x, y))
			}
		}
		for _, fieldType := range []uint16{typeShort, typeLong} {
			exif := encodeExif("MM", []field{makeField(tagOrientation, fieldType, orientation)})
			actual := *runTriage(t, insertSegments(encodeJPEG(t, stored), markerExif, exif, 1)).WaterFraction
			if math.Abs(actual-expected) > 0.003 {
				t.Errorf("orientation %d of type %d gave water_fraction %v; expected %v", orientation, fieldType, actual, expected)
			}
		}
	}
}

func TestGreyscaleInThreeComponentsHasNoWaterFraction(t *testing.T) {
	grey, scene := image.NewGray(image.Rect(0, 0, 64, 64)), image.NewRGBA(image.Rect(0, 0, 64, 64))
	draw.Draw(grey, grey.Rect, drawScene(64, 64, 0.5, 3, 1), image.Point{}, draw.Src)
	draw.Draw(scene, scene.Rect, grey, image.Point{}, draw.Src)
	result := runTriage(t, encodeJPEG(t, scene))
	if result.WaterFraction != nil {
		t.Errorf("water_fraction is %v; expected null", *result.WaterFraction)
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

func TestEncodingsGiveTheScoreOfTheirPixels(t *testing.T) {
	for _, name := range append(slices.Clone(fixtureNames), "large-progressive") {
		// image/jpeg rejects the progressive file with restart markers, whose twin has the same pixels.
		reference, err := jpeg.Decode(bytes.NewReader(readFixture(t, strings.Replace(name, "progressive-restart", "progressive", 1))))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		actual, expected := runTriage(t, readFixture(t, name)), runTriage(t, encodeJPEG(t, reference))
		if image.Pt(actual.Width, actual.Height) != reference.Bounds().Size() || (actual.WaterFraction == nil) != (name == "grey") {
			t.Errorf("%s: report is %+v", name, actual)
		} else if name != "grey" && math.Abs(*actual.WaterFraction-*expected.WaterFraction) > 0.02 {
			t.Errorf("%s: water_fraction is %v; expected %v", name, *actual.WaterFraction, *expected.WaterFraction)
		}
	}
}

func TestProgressiveScansGiveTheBaselineScore(t *testing.T) {
	expected := *runTriage(t, readFixture(t, "420-separate-scans")).WaterFraction
	for _, name := range []string{"420-progressive", "420-progressive-restart"} {
		if actual := *runTriage(t, readFixture(t, name)).WaterFraction; actual != expected {
			t.Errorf("%s: water_fraction is %v; expected %v", name, actual, expected)
		}
	}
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
		{insertSegments(sample, markerExif, []byte("Exif\x00\x00MM\x00*\xff\xff\xff\xff"), 1), "no position: the EXIF data is malformed"},
	} {
		actual := formatPosition(runTriage(t, test.input))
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
	findSegment := func(marker byte) int { return bytes.Index(valid, []byte{0xff, marker}) }
	scanData := valid[findSegment(markerStartOfScan) : len(valid)-2]
	for message, input := range map[string][]byte{
		"it is empty":                        nil,
		"not a JPEG file but PNG":            []byte("\x89PNG\r\n"),
		"not a JPEG file but HEIC":           []byte("\x00\x00\x00\x18ftypheic"),
		"does not start with":                []byte("site,item,quantity\n"),
		"truncated":                          valid[:len(valid)-200],
		"no image":                           {0xff, markerStartOfImage, 0xff, markerEndOfImage},
		"no scan of component 1":             replaceAt(findSegment(markerStartOfScan)+1, markerEndOfImage),
		"no Huffman table":                   replaceAt(findSegment(markerHuffman)+1, markerComment),
		"no quantization table":              replaceAt(findSegment(markerQuantization)+1, markerComment),
		"more than 64 scans":                 slices.Insert(slices.Clone(valid), len(valid)-2, bytes.Repeat(scanData, 64)...),
		"corrupt":                            slices.Delete(slices.Clone(valid), len(valid)-400, len(valid)-2),
		"arithmetic":                         replaceAt(frameIndex+1, 0xc9),
		"12 bits":                            replaceAt(frameIndex+4, 12),
		"65535x65535 pixels":                 replaceAt(frameIndex+5, 0xff, 0xff, 0xff, 0xff),
		"not YCbCr":                          insertSegments(valid, markerAdobe, []byte("Adobe\x00\x64\x00\x00\x00\x00\x00"), 1),
		"RGB or CMYK":                        replaceAt(frameIndex+10, 'R'),
		"malformed segment with marker 0xc0": replaceAt(frameIndex+11, 0),
	} {
		guesttest.ExpectFailure(t, input, 1, message)
	}
}

// FuzzTriagePhoto expects a valid report or an error message, and never a trap or an exceeded limit.
func FuzzTriagePhoto(f *testing.F) {
	for _, name := range fixtureNames {
		f.Add(readFixture(f, name))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		result := guesttest.RunJob(t, input)
		if result.ExitCode == 1 && len(result.Output) == 0 && bytes.HasPrefix(result.Stderr, []byte("triage: ")) {
			return
		}
		var parsed report
		err := json.Unmarshal(result.Output, &parsed)
		if p := parsed.Position; err != nil || result.ExitCode != 0 || p != nil && (math.Abs(p.Latitude) > 90 || math.Abs(p.Longitude) > 180) {
			t.Fatalf("exit code is %d, output %q, stderr %q", result.ExitCode, result.Output, result.Stderr)
		}
	})
}
