package count

// rowSet maps hashes to row numbers in 8 bytes each, so that every row of the largest input fits a job's memory.
type rowSet struct {
	// The low bits of a hash select its bucket. A small sheet allocates only a few pages of buckets.
	pages [128]*[64]rowBucket
}

type rowBucket struct {
	// head has headCount entries, and the blocks after it are full.
	head      *rowBlock
	headCount uint32
	// filter has a bit for each entry, so that most new hashes need no search.
	filter [3]uint32
}

// rowBlock is a part of a bucket. Each entry has a hash's high bits above the row number, or is 0.
type rowBlock struct {
	next    *rowBlock
	entries [7]uint64
}

// addRow returns the number of an earlier row with hash, or else adds rowNumber and returns 0.
func (s *rowSet) addRow(hash uint64, rowNumber int) int32 {
	const rowNumberMask = 1<<23 - 1
	page := &s.pages[hash/64%128]
	if *page == nil {
		*page = new([64]rowBucket)
	}
	bucket := &(*page)[hash%64]
	filterWord, filterBit := &bucket.filter[uint32(hash>>32)%3], uint32(1)<<(hash>>13%32)
	for block := bucket.head; block != nil && *filterWord&filterBit != 0; block = block.next {
		for _, entry := range &block.entries {
			if entry^hash <= rowNumberMask && entry != 0 {
				return int32(entry & rowNumberMask)
			}
		}
	}
	if bucket.head == nil || int(bucket.headCount) == len(bucket.head.entries) {
		bucket.head, bucket.headCount = &rowBlock{next: bucket.head}, 0
	}
	bucket.head.entries[bucket.headCount] = hash&^rowNumberMask | uint64(rowNumber)&rowNumberMask
	bucket.headCount++
	*filterWord |= filterBit
	return 0
}
