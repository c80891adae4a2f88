package firm

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/node/config"
)

// maxQuotasBytes is a quarter of the hub's limit on the settings.
const maxQuotasBytes = 128 << 10

// SetQuota implements admin.SetQuota.
func (s *Service) SetQuota(request admin.QuotaRequest, locateDirectory DirectoryLocator) (change admin.QuotaChange, err error) {
	var size config.Size
	if err := size.Set(request.Size); err != nil {
		return change, err
	} else if size == 0 || size > math.MaxInt64/2 {
		return change, fmt.Errorf("size %q is out of range: expected more than 0 and less than 4EiB; 'leasefs quota remove' ends a quota", request.Size)
	}
	quota := &api.Quota{LimitBytes: int64(size)}
	if quota.Path, quota.DirectoryId, err = locateDirectory(request.Path); err != nil {
		return change, err
	}
	if err := s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		if slices.ContainsFunc(settings.Quotas, func(stored *api.Quota) bool { return proto.Equal(stored, quota) }) {
			return false, nil
		}
		settings.Quotas = append(slices.DeleteFunc(settings.Quotas, func(stored *api.Quota) bool { return stored.DirectoryId == quota.DirectoryId }), quota)
		if proto.Size(&api.FirmSettings{Quotas: settings.Quotas}) > maxQuotasBytes {
			return false, fmt.Errorf("the list of %d quotas has reached its limit of %d bytes; remove some first", len(settings.Quotas)-1, maxQuotasBytes)
		}
		return true, nil
	}); err != nil {
		return change, err
	}
	described, _ := s.describeQuotas([]*api.Quota{quota}) // the quota is stored, and its usage shows as unknown
	return admin.QuotaChange{Quota: described[0]}, nil
}

// RemoveQuota implements admin.RemoveQuota. It also removes the quotas of deleted directories that had the path.
func (s *Service) RemoveQuota(request admin.QuotaRequest) (change admin.QuotaChange, err error) {
	sharePath := cleanPath(request.Path)
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		described, err := s.describeQuotas(settings.Quotas)
		for index, quota := range slices.Backward(described) {
			if isSamePath(quota.Path, sharePath) {
				settings.Quotas, change, hasChanged = slices.Delete(settings.Quotas, index, index+1), admin.QuotaChange{Quota: quota, IsRemoved: true}, true
			}
		}
		if err == nil && !change.IsRemoved {
			err = fmt.Errorf("%q has no quota; see 'leasefs quota list'", "/"+sharePath)
		}
		return hasChanged, err
	})
	return change, err
}

// ListQuotas implements admin.ListQuotas.
func (s *Service) ListQuotas() (response admin.QuotasResponse) {
	err := s.Refresh()
	if response.Quotas = convertQuotas(s.Settings().Quotas); err == nil {
		response.Quotas, err = s.describeQuotas(s.Settings().Quotas)
	}
	if err != nil {
		response.HubError = err.Error()
	}
	slices.SortStableFunc(response.Quotas, func(first, second admin.Quota) int { return cmp.Compare(first.Path, second.Path) })
	return response
}

func convertQuotas(quotas []*api.Quota) []admin.Quota {
	converted := make([]admin.Quota, len(quotas))
	for index, quota := range quotas {
		converted[index] = admin.Quota{Path: quota.Path, LimitBytes: uint64(quota.LimitBytes)}
	}
	return converted
}

// describeQuotas is convertQuotas with the present paths and sums, as far as the hub has them.
func (s *Service) describeQuotas(quotas []*api.Quota) ([]admin.Quota, error) {
	described := convertQuotas(quotas)
	if len(quotas) == 0 {
		return described, nil
	}
	response, err := s.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_QuotaSums{
		QuotaSums: &api.QuotaSumsRequest{SettingsRevision: s.Settings().Revision, IncludesDirectories: true},
	}})
	for sumIndex, directory := range response.GetQuotaSums().GetDirectories() {
		if index := slices.IndexFunc(quotas, func(quota *api.Quota) bool { return quota.DirectoryId == directory.DirectoryId }); index >= 0 {
			quota := &described[index]
			quota.Path, quota.IsDirectoryRemoved, quota.UsedBytes = directory.Path, directory.IsRemoved, new(uint64(response.QuotaSums.CurrentBytes[sumIndex]))
		}
	}
	return described, err
}
