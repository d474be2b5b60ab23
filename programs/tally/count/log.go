package count

import "cepheid.example/ceres/internal/crew/supply"

// maxPrefixCount is the most new rows with which a sum recognizes an undated running log.
const maxPrefixCount = 50

// logDigests has, under each decimalMark, what lets a sum compare a running log with the sheets of earlier days.
type logDigests struct {
	// earlier covers the rows that were left out because they precede the sheet's day.
	earlier [2]supply.Digest
	// prefixes is a ring with the digest of the first n undated deliveries at the index n modulo its length.
	prefixes [maxPrefixCount + 1][2]supply.Digest
	rowCount int
}

func addDigests(digests [2]supply.Digest, r *record) [2]supply.Digest {
	weight := supply.ComputeDigest(supply.Name{Site: r.key.site.folded, Item: r.key.item.folded, Unit: r.key.unit.folded}, 1)
	for mark, value := range r.quantity.values {
		digests[mark] += weight * supply.Digest(value)
	}
	return digests
}

func (d *logDigests) addUndatedRow(r *record) {
	previous := d.prefixes[d.rowCount%len(d.prefixes)]
	d.rowCount++
	d.prefixes[d.rowCount%len(d.prefixes)] = addDigests(previous, r)
}

// listPrefixes omits the whole sheet, and so also a prefix that only rows of 0 follow.
func (d *logDigests) listPrefixes(mark decimalMark) (digests []uint32) {
	whole := d.prefixes[d.rowCount%len(d.prefixes)][mark]
	for count := max(1, d.rowCount-maxPrefixCount); count < d.rowCount; count++ {
		if digest := d.prefixes[count%len(d.prefixes)][mark]; digest != 0 && digest != whole {
			digests = append(digests, digest.Shorten())
		}
	}
	return digests
}
