package count

import "cepheid.example/ceres/internal/crew/supply"

// maxNewRowCount is the most new rows with which a sum recognizes an undated running log.
const maxNewRowCount = 50

// logDigests has, under each decimalMark, what lets a sum compare a running log with the sheets of earlier days.
type logDigests struct {
	// earlier covers the rows that were left out because they precede the sheet's day.
	earlier [2]supply.Digest
	// prefixes is a ring with the digest of the first n undated deliveries at the index n modulo its length.
	prefixes [maxNewRowCount + 1][2]supply.Digest
	// firstPrefixes keeps the digests that the ring has before it wraps.
	firstPrefixes [maxNewRowCount + 1][2]supply.Digest
	rows          [2][]uint32 // as Report.RowDigests
	rowCount      int
}

func addDigests(digests [2]supply.Digest, r *record) [2]supply.Digest {
	weight := supply.ComputeDigest(supply.Name{Site: r.key.site.folded, Item: r.key.item.folded, Unit: r.key.unit.folded}, 1)
	for mark, value := range r.quantity.values {
		digests[mark] += weight * supply.Digest(value)
	}
	return digests
}

func (d *logDigests) addUndatedRow(r *record) {
	prefix := d.prefixes[d.rowCount%len(d.prefixes)]
	for mark, digest := range addDigests([2]supply.Digest{}, r) {
		prefix[mark], d.rows[mark] = prefix[mark]+digest, supply.InsertRowDigest(d.rows[mark], digest)
	}
	d.rowCount++
	d.prefixes[d.rowCount%len(d.prefixes)] = prefix
	if d.rowCount <= maxNewRowCount {
		d.firstPrefixes[d.rowCount] = d.prefixes[d.rowCount]
	}
}

// listPartialDigests returns the digests of the sheet without its last rows, and without its first rows.
// It omits that of the whole sheet, which remains if the removed rows are 0.
func (d *logDigests) listPartialDigests(mark decimalMark) (digests []uint32) {
	whole := d.prefixes[d.rowCount%len(d.prefixes)][mark]
	for count := 1; count < d.rowCount && count <= maxNewRowCount; count++ {
		prefix, suffix := d.prefixes[(d.rowCount-count)%len(d.prefixes)][mark], whole-d.firstPrefixes[count][mark]
		for _, digest := range [...]supply.Digest{prefix, suffix} {
			if digest != 0 && digest != whole {
				digests = append(digests, digest.Shorten())
			}
		}
	}
	return digests
}
