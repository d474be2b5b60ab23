package model

import "encoding/binary"

// SiteSlots confines the groups of the first ShardCount shards to SiteCount sites each. The zero value confines none.
type SiteSlots struct {
	ShardCount uint16
	SiteCount  uint8
	// Weights is the result of EncodeSiteWeights. It is a string so that ViewParameters stays comparable.
	Weights string
}

// SiteWeight describes one site that supplies members to such groups.
type SiteWeight struct {
	Site SiteID
	// Weight is about proportional to the site's members.
	Weight uint16
	// IsStableFirst means that the site has enough stable members to hold all its replicas.
	IsStableFirst bool
}

// EncodeSiteWeights returns SiteSlots.Weights.
func EncodeSiteWeights(weights []SiteWeight) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, weights) // It fails only for a type without a fixed size.
	return string(encoded)
}

// ListWeights decodes Weights. It ignores an incomplete last entry.
func (s *SiteSlots) ListWeights() []SiteWeight {
	weights := make([]SiteWeight, len(s.Weights)/binary.Size(SiteWeight{}))
	_, _ = binary.Decode([]byte(s.Weights), binary.BigEndian, weights)
	return weights
}
