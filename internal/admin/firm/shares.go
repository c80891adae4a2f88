package firm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/sharerules"
)

const (
	maxShareCount  = 256
	maxSharesBytes = 64 << 10
)

// ShareContext is what a filer knows about a new share.
type ShareContext struct {
	Path          string   // as it is spelled
	DirectoryIDs  []string // see api.Share
	KnownOffices  []string
	RootShareName string // smb.share, or ""
}

func convertShare(share *api.Share) admin.Share {
	return admin.Share{Name: share.Name, Path: share.Path, IsReadOnly: share.IsReadOnly, Offices: share.Offices}
}

func findShare(settings *api.FirmSettings, name string) (index int) {
	return slices.IndexFunc(settings.Shares, func(share *api.Share) bool { return sharerules.IsSameName(share.Name, name) })
}

func checkOffice(office string, knownOffices []string) error {
	if !slices.Contains(knownOffices, office) {
		return fmt.Errorf("office %q is unknown; the offices are %s", office, strings.Join(knownOffices, ", "))
	}
	return nil
}

func checkShare(share *api.Share, request admin.ShareRequest, known ShareContext) error {
	for _, office := range share.Offices {
		if err := checkOffice(office, known.KnownOffices); err != nil {
			return err
		}
	}
	if share.Path == "" && len(share.Offices) > 0 {
		return errors.New(`a share of "/" cannot be limited to some offices, because the others could open no file`)
	}
	if err := sharerules.Validate(share); err != nil || request.Replace || !sharerules.IsSameName(share.Name, known.RootShareName) {
		return err
	}
	return fmt.Errorf("%q is this filer's smb.share, which exports the whole tree; choose another name, or give --replace", share.Name)
}

// ApplyShares calls apply with the shares in force, one call at a time, so earlier shares never replace later ones.
func (s *Service) ApplyShares(apply func([]*api.Share)) {
	s.sharesMutex.Lock()
	defer s.sharesMutex.Unlock()
	apply(s.Settings().Shares)
}

// AddShare implements admin.AddShare.
func (s *Service) AddShare(request admin.ShareRequest, known ShareContext) (admin.ShareChange, error) {
	added := &api.Share{
		Name: request.Name, Path: known.Path, DirectoryIds: known.DirectoryIDs, IsReadOnly: request.IsReadOnly,
		Offices: slices.Compact(slices.Sorted(slices.Values(request.Offices))),
	}
	if err := checkShare(added, request, known); err != nil {
		return admin.ShareChange{}, err
	}
	return admin.ShareChange{Share: convertShare(added)}, s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		switch index := findShare(settings, added.Name); {
		case index < 0:
			settings.Shares = append(settings.Shares, added)
		case proto.Equal(settings.Shares[index], added):
			return false, nil
		case !request.Replace:
			return false, fmt.Errorf("the share %q exists; choose another name, or give --replace", settings.Shares[index].Name)
		default:
			settings.Shares[index] = added
		}
		if len(settings.Shares) > maxShareCount || proto.Size(&api.FirmSettings{Shares: settings.Shares}) > maxSharesBytes {
			return false, fmt.Errorf("the list of shares would exceed its limit of %d shares or %d bytes; remove some first", maxShareCount, maxSharesBytes)
		}
		return true, nil
	})
}

// RemoveShare implements admin.RemoveShare.
func (s *Service) RemoveShare(request admin.ShareRequest) (change admin.ShareChange, err error) {
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := findShare(settings, request.Name)
		if index >= 0 {
			change = admin.ShareChange{Share: convertShare(settings.Shares[index]), IsRemoved: true}
			settings.Shares = slices.Delete(settings.Shares, index, index+1)
		} else if !change.IsRemoved {
			return false, fmt.Errorf("there is no share named %q; see 'leasefs share list'", request.Name)
		}
		return index >= 0, nil
	})
	return change, err
}

// ListShares implements admin.ListShares. checkShare returns why this office does not serve a share that admits it.
func (s *Service) ListShares(checkShare func(*api.Share) error) admin.SharesResponse {
	response := admin.SharesResponse{Shares: []admin.ListedShare{}}
	if err := s.Refresh(); err != nil {
		response.HubError = err.Error()
	}
	for _, share := range s.Settings().Shares {
		listed := admin.ListedShare{Share: convertShare(share)}
		if err := checkShare(share); err != nil {
			listed.Problem = err.Error()
		}
		response.Shares = append(response.Shares, listed)
	}
	slices.SortFunc(response.Shares, func(first, second admin.ListedShare) int {
		return cmp.Compare(strings.ToLower(first.Name), strings.ToLower(second.Name))
	})
	return response
}
