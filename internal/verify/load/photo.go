package load

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	photoWidth, photoHeight = 4000, 3000
	// calibrationHeight is that of the strip from which a photo's size is predicted.
	calibrationHeight = 48
	maxNoiseAmplitude = 128
)

// photo is a JPEG file without a position, and triage's output for it.
type photo struct{ content, output []byte }

// encodeScene returns a JPEG file of green land beside brown water, with luma noise of noiseAmplitude.
func encodeScene(height, noiseAmplitude int, waterFraction float64) []byte {
	scene := image.NewYCbCr(image.Rect(0, 0, photoWidth, height), image.YCbCrSubsampleRatio420)
	for y := range height {
		for x := range photoWidth {
			luma, blue, red := 60+(x/45*37+y/45*91)%50, uint8(110), uint8(112)
			if float64(x) < waterFraction*photoWidth {
				luma, red = 115, 143
			}
			chromaOffset := scene.COffset(x, y)
			scene.Y[scene.YOffset(x, y)], scene.Cb[chromaOffset], scene.Cr[chromaOffset] = uint8(luma+rand.IntN(noiseAmplitude+1)), blue, red
		}
	}
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, scene, &jpeg.Options{Quality: 90}) // The dimensions are valid, and a buffer cannot fail.
	return encoded.Bytes()
}

// encodePhoto returns a JPEG file of 12 megapixels and a little under size bytes, all of them image data.
func encodePhoto(size int) []byte {
	waterFraction := rand.Float64()
	excessiveAmplitude := sort.Search(maxNoiseAmplitude, func(amplitude int) bool {
		return len(encodeScene(calibrationHeight, amplitude, waterFraction))*photoHeight/calibrationHeight > size
	})
	return encodeScene(photoHeight, max(0, excessiveAmplitude-1), waterFraction)
}

// addRandomPosition returns a new file with an EXIF position, and triage's output for it.
func (p *photo) addRandomPosition() (input, expectedOutput []byte) {
	// The last digit is 1, so that no formatting of trailing zeros matters.
	latitude, longitude := 190_000_001+10*rand.Uint32N(1e6), 340_000_001+10*rand.Uint32N(1e6)
	position := fmt.Appendf(nil, `"position":{"latitude":%.7f,"longitude":%.7f}`, -float64(latitude)/1e7, float64(longitude)/1e7)
	return slices.Concat(p.content[:2], encodeExifSegment(latitude, longitude), p.content[2:]), bytes.Replace(p.output, []byte(`"position":null`), position, 1)
}

// encodeExifSegment takes a southern latitude and an eastern longitude, in 10⁻⁷ degrees.
func encodeExifSegment(latitude, longitude uint32) []byte {
	type field struct {
		Tag, Type    uint16
		Count, Value uint32
	}
	const (
		typeASCII, typeLong, typeRational = 2, 4, 5
		tagGPSDirectory                   = 0x8825
		// The offsets count from the TIFF header.
		gpsOffset, latitudeOffset, longitudeOffset = 26, 80, 104
	)
	content := []byte("Exif\x00\x00II*\x00\x08\x00\x00\x00")
	for _, value := range []any{
		uint16(1), field{tagGPSDirectory, typeLong, 1, gpsOffset}, uint32(0),
		uint16(4), []field{{1, typeASCII, 2, 'S'}, {2, typeRational, 3, latitudeOffset}, {3, typeASCII, 2, 'E'}, {4, typeRational, 3, longitudeOffset}}, uint32(0),
		[]uint32{latitude, 1e7, 0, 1, 0, 1, longitude, 1e7, 0, 1, 0, 1},
	} {
		content, _ = binary.Append(content, binary.LittleEndian, value) // Each value has a fixed size.
	}
	return append(binary.BigEndian.AppendUint16([]byte{0xff, 0xe1}, uint16(len(content)+2)), content...)
}
