package source

import (
	"cmp"
	"encoding/binary"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// chunkSize is the size from which a chunk of chunkedData takes no further record.
const chunkSize = 30 << 10

// chunkedData has encoded records. As Go values, the elements that wait for later ones would exceed a job's memory.
type chunkedData [][]byte

// getEnd returns the chunk to which the next record is appended.
func (c *chunkedData) getEnd() *[]byte {
	if len(*c) == 0 || len((*c)[len(*c)-1]) >= chunkSize {
		*c = append(*c, nil)
	}
	return &(*c)[len(*c)-1]
}

// consumeRecords calls readRecord until it fails or no record is left. It releases each chunk that it has read.
func (c chunkedData) consumeRecords(readRecord func(*geo.Decoder) error) (err error) {
	for index := range c {
		for decoder := (geo.Decoder{Data: c[index]}); decoder.HasData() && err == nil; {
			err = readRecord(&decoder)
		}
		c[index] = nil
	}
	return err
}

func appendID(data []byte, id int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(uint32(id>>32))), uint64(uint32(id)))
}

func readID(d *geo.Decoder) int64 { return int64(d.ReadUint())<<32 | int64(d.ReadUint()) }

// appendHeader appends all of an element of OpenStreetMap but its geometry and members.
func appendHeader(data []byte, f *Feature) []byte {
	origin := byte(0)
	if f.IsOSM {
		origin = 1
	}
	data = binary.AppendUvarint(binary.AppendUvarint(append(data, origin), uint64(f.Location.Document)),
		uint64(f.Location.Index))
	data = binary.AppendUvarint(geo.AppendBytes(data, f.Name), uint64(len(f.Tags)))
	for _, tag := range f.Tags {
		data = geo.AppendBytes(geo.AppendBytes(data, tag.Key), cmp.Or(tag.OriginalValue, tag.Value))
	}
	return data
}

func readHeader(d *geo.Decoder, f *Feature) {
	isOSM := d.ReadUint() != 0
	f.Reset(Location{int(d.ReadUint()), int(d.ReadUint())})
	f.IsOSM, f.Name = isOSM, string(d.ReadBytes())
	for range d.ReadCount() {
		key, value := string(d.ReadBytes()), string(d.ReadBytes())
		f.Tags = append(f.Tags, Tag{key, strings.ToLower(value), value, isOSM})
	}
}
