package namespace

import (
	"slices"

	"leasefs/api"
)

// MaxCoauthors bounds api.Mutation.Coauthors.
const MaxCoauthors = 32

// HaveEqualUIDs compares two lists of coauthors.
func HaveEqualUIDs(first, second []*api.User) bool {
	return slices.EqualFunc(first, second, func(one, other *api.User) bool { return one.GetUid() == other.GetUid() })
}
