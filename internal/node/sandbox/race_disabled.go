//go:build !race

package sandbox

const isRaceDetectorEnabled = false
