package triage_test

import (
	"cmp"
	"image"
	"math"
	"math/rand/v2"
	"testing"
)

const blurThreshold = 0.4

// addNoise adds a sensor's noise to the luma of scene.
func addNoise(scene *image.YCbCr, deviation float64) image.Image {
	random := rand.New(rand.NewPCG(3, 4))
	for index, luma := range scene.Y {
		scene.Y[index] = uint8(max(0, min(255, math.Round(float64(luma)+deviation*random.NormFloat64()))))
	}
	return scene
}

// drawDefocusedField returns green land whose only detail is waves of about 2π·scale pixels.
func drawDefocusedField(width, height int, scale float64) *image.YCbCr {
	scene := image.NewYCbCr(image.Rect(0, 0, width, height), image.YCbCrSubsampleRatio420)
	for y := range height {
		for x := range width {
			scene.Y[scene.YOffset(x, y)] = uint8(110 + 20*math.Sin(float64(x)/scale+math.Sin(float64(y)/scale/2)) + 20*math.Sin(float64(y)/scale))
			scene.Cb[scene.COffset(x, y)], scene.Cr[scene.COffset(x, y)] = 110, 112
		}
	}
	return scene
}

func TestBlurredPhotoHasNoWaterFractionAtAnyNoise(t *testing.T) {
	for _, deviation := range []float64{0, 1, 3, 8} {
		for name, scene := range map[string]*image.YCbCr{
			"defocused":       drawDefocusedField(640, 480, 19),
			"large defocused": drawDefocusedField(2400, 1800, 200),
			"moving":          drawScene(640, 480, 0, 45, 30).(*image.YCbCr),
		} {
			if result := runTriage(t, encodeJPEG(t, addNoise(scene, deviation))); result.Blur < blurThreshold || result.WaterFraction != nil {
				t.Errorf("%s, noise %v: report is %+v; expected a blurred photo without a water fraction", name, deviation, result)
			}
		}
		sharp := runTriage(t, encodeJPEG(t, addNoise(drawScene(640, 480, 0.4, 5, 1).(*image.YCbCr), deviation)))
		if sharp.Blur > 0.25 || sharp.WaterFraction == nil {
			t.Errorf("noise %v: report is %+v; expected a sharp photo with a water fraction", deviation, sharp)
		}
	}
}

// Cameras write a time or a position into the photo, after the lens has blurred it.
func TestOverlayDoesNotSharpenABlurredPhoto(t *testing.T) {
	for _, width := range []int{640, 2400} {
		height := width * 3 / 4
		for name, overlay := range map[string]image.Rectangle{
			"line":         image.Rect(width/50, height*94/100, width/2, height*97/100),
			"box":          image.Rect(width/20, height*80/100, width*19/20, height*98/100),
			"rotated line": image.Rect(width*94/100, 0, width*97/100, height),
		} {
			scene := drawDefocusedField(width, height, float64(width)/30)
			for y := overlay.Min.Y; y < overlay.Max.Y; y++ {
				for x := overlay.Min.X; x < overlay.Max.X; x++ {
					if x%7 < 2 || y%9 < 2 {
						scene.Y[scene.YOffset(x, y)] = 255
					}
				}
			}
			if result := runTriage(t, encodeJPEG(t, scene)); result.Blur < blurThreshold || result.WaterFraction != nil {
				t.Errorf("%s at width %d: report is %+v; expected a blurred photo without a water fraction", name, width, result)
			}
		}
	}
}

// getWaterEstimate returns the network's estimate, also for a blurred photo.
func getWaterEstimate(result report) float64 {
	return *cmp.Or(result.WaterFraction, result.UnreliableWaterFraction)
}
