package model

// EpochSet is an immutable set of epochs: sorted, nonempty ranges that neither overlap nor touch.
type EpochSet []EpochRange

// Add returns the set with the epochs of added included.
func (s EpochSet) Add(added EpochRange) EpochSet {
	if added.From >= added.To {
		return s
	}
	union := make(EpochSet, 0, len(s)+1)
	for index, existing := range s {
		switch {
		case existing.To < added.From:
			union = append(union, existing)
		case existing.From > added.To:
			return append(append(union, added), s[index:]...)
		default:
			added = EpochRange{min(added.From, existing.From), max(added.To, existing.To)}
		}
	}
	return append(union, added)
}

// FindMissing returns the epochs of bounds that are not in the set.
func (s EpochSet) FindMissing(bounds EpochRange) EpochSet {
	var missing EpochSet
	for _, existing := range s {
		if end := min(existing.From, bounds.To); bounds.From < end {
			missing = append(missing, EpochRange{bounds.From, end})
		}
		bounds.From = max(bounds.From, existing.To)
	}
	if bounds.From < bounds.To {
		missing = append(missing, bounds)
	}
	return missing
}

// GetPrefixEnd returns the first epoch, counting from 1, that is not in the set.
func (s EpochSet) GetPrefixEnd() Epoch {
	if len(s) == 0 || s[0].From > 1 {
		return 1
	}
	return s[0].To
}
