package main

import (
	"encoding/binary"
	"errors"
	"math"
)

// Tags of the EXIF standard. Each coordinate follows its reference (N, S, E, W, or 1 or 3 for a negative altitude).
const (
	tagGPSDirectory       = 0x8825
	tagLatitudeReference  = 1
	tagLongitudeReference = 3
	tagAltitudeReference  = 5
	tagStatus             = 9
	directoryEntrySize    = 12
)

var errMalformedExif = errors.New("the EXIF data is malformed")

type position struct {
	latitude, longitude float64
	altitude            *float64 // metres above sea level or the ellipsoid
}

// tiffFile is the content of an EXIF segment.
type tiffFile struct {
	data  []byte
	order binary.ByteOrder
}

// directory maps a tag to its count and its value or offset, 4 bytes each.
type directory map[uint16][]byte

// readPosition returns nil and no error if exif has no position.
func readPosition(exif []byte) (*position, error) {
	if exif == nil {
		return nil, nil
	}
	if len(exif) < 8 {
		return nil, errMalformedExif
	}
	file := tiffFile{exif, binary.LittleEndian}
	if exif[0] == 'M' {
		file.order = binary.BigEndian
	}
	root, err := file.readDirectory(exif[4:])
	if err != nil || root[tagGPSDirectory] == nil {
		return nil, err
	}
	gps, err := file.readDirectory(root[tagGPSDirectory][4:])
	if err != nil || gps[tagLatitudeReference+1] == nil {
		return nil, err
	}
	latitude, latitudeErr := file.readCoordinate(gps, "latitude", tagLatitudeReference, 'N', 'S', 90)
	longitude, longitudeErr := file.readCoordinate(gps, "longitude", tagLongitudeReference, 'E', 'W', 180)
	switch {
	case latitudeErr != nil || longitudeErr != nil:
		return nil, errors.Join(latitudeErr, longitudeErr)
	case latitude == 0 && longitude == 0 || gps.getByte(tagStatus) == 'V':
		return nil, errors.New("the camera had no GPS fix")
	}
	result := &position{latitude: latitude, longitude: longitude}
	if values := file.readRationals(gps[tagAltitudeReference+1], 1); values != nil {
		result.altitude = &values[0]
		if reference := gps.getByte(tagAltitudeReference); reference == 1 || reference == 3 {
			values[0] = -values[0]
		}
	}
	return result, nil
}

// readAt returns size bytes at the offset that encodedOffset starts with, or nil.
func (f tiffFile) readAt(encodedOffset []byte, size int) []byte {
	offset := int64(f.order.Uint32(encodedOffset))
	if offset+int64(size) > int64(len(f.data)) {
		return nil
	}
	return f.data[offset:][:size]
}

func (f tiffFile) readDirectory(encodedOffset []byte) (directory, error) {
	content := f.readAt(encodedOffset, 2)
	if content != nil {
		content = f.readAt(encodedOffset, 2+directoryEntrySize*int(f.order.Uint16(content)))
	}
	if content == nil {
		return nil, errMalformedExif
	}
	entries := directory{}
	for entry := content[2:]; len(entry) > 0; entry = entry[directoryEntrySize:] {
		entries[f.order.Uint16(entry)] = entry[4:directoryEntrySize]
	}
	return entries, nil
}

func (d directory) getByte(tag uint16) byte {
	if d[tag] == nil {
		return 0
	}
	return d[tag][4]
}

// readRationals returns nil unless entry has count finite values.
func (f tiffFile) readRationals(entry []byte, count int) (values []float64) {
	if entry == nil || f.order.Uint32(entry) != uint32(count) {
		return nil
	}
	for data := f.readAt(entry[4:], 8*count); len(data) > 0; data = data[8:] {
		denominator := f.order.Uint32(data[4:])
		if denominator == 0 {
			return nil
		}
		values = append(values, float64(f.order.Uint32(data))/float64(denominator))
	}
	return values
}

func (f tiffFile) readCoordinate(gps directory, name string, referenceTag uint16, positive, negative byte, limit float64) (float64, error) {
	parts, reference := f.readRationals(gps[referenceTag+1], 3), gps.getByte(referenceTag)
	if parts == nil || reference != positive && reference != negative {
		return 0, errors.New("the " + name + " or its hemisphere is missing")
	}
	degrees := math.Round((parts[0]+parts[1]/60+parts[2]/3600)*1e7) / 1e7
	if degrees > limit {
		return 0, errors.New("the " + name + " is " + formatNumber(degrees) + " degrees")
	}
	if reference == negative {
		degrees = -degrees
	}
	return degrees, nil
}
