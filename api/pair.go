package api

import "cmp"

// Compare orders ranks like cmp.Compare. A nil rank is the lowest, that of an empty disk.
func (x *PairRank) Compare(other *PairRank) int {
	return cmp.Or(
		cmp.Compare(x.GetEpoch(), other.GetEpoch()),
		cmp.Compare(x.GetRound(), other.GetRound()),
		cmp.Compare(x.GetResumption(), other.GetResumption()),
		cmp.Compare(x.GetPosition(), other.GetPosition()),
	)
}

// WithPosition returns a copy of x at position.
func (x *PairRank) WithPosition(position uint64) *PairRank {
	return &PairRank{Epoch: x.GetEpoch(), Round: x.GetRound(), Resumption: x.GetResumption(), Position: position}
}
