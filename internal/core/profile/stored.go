package profile

import (
	"strings"

	"leasefs/api"
)

// MaxStoredCount bounds the profiles of the hub.
const MaxStoredCount = 64

// ReadStored returns the valid profiles of the hub, and the errors of the others by name. Of two that overlap, the earlier one is valid.
func ReadStored(stored []*api.StoredProfile) (profiles []*Profile, errs map[string]error) {
	errs = map[string]error{}
	for _, record := range stored {
		added, err := Read(record.GetName()+FileExtension, strings.NewReader(record.GetText()))
		if err == nil {
			err = added.CheckAgainst(profiles)
		}
		if err != nil {
			errs[record.GetName()] = err
		} else {
			profiles = append(profiles, added)
		}
	}
	return profiles, errs
}
