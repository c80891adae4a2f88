package firm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/node/config"
)

const (
	// minBitsPerSecond keeps each transfer's pauses well below the timeout of a stall.
	minBitsPerSecond  = 1_000_000
	maxBandwidthBytes = 48 << 10
)

// parseLimit ignores the rate.
func parseLimit(request admin.BandwidthLimit) (limit *api.BandwidthLimit, err error) {
	limit = &api.BandwidthLimit{Office: request.Office, Direction: cmp.Or(request.Direction, "both")}
	var daysErr, hoursErr error
	limit.Days, daysErr = parseDays(cmp.Or(request.Days, "mon-sun"))
	limit.StartMinute, limit.EndMinute, hoursErr = parseHours(cmp.Or(request.Hours, "00:00-24:00"))
	if !slices.Contains([]string{"up", "down", "both"}, limit.Direction) {
		err = fmt.Errorf(`direction %q is invalid: expected "up", "down" or "both"`, request.Direction)
	}
	return limit, errors.Join(err, daysErr, hoursErr)
}

func convertLimit(limit *api.BandwidthLimit) admin.BandwidthLimit {
	return admin.BandwidthLimit{
		Office: limit.Office, Direction: limit.Direction, Days: formatDays(limit.Days), Hours: formatHours(limit), Rate: config.Rate(limit.BitsPerSecond).String(),
	}
}

func findLimit(settings *api.FirmSettings, limit *api.BandwidthLimit) (index int) {
	return slices.IndexFunc(settings.BandwidthLimits, func(stored *api.BandwidthLimit) bool {
		return stored.Office == limit.Office && stored.Direction == limit.Direction && stored.Days == limit.Days && formatHours(stored) == formatHours(limit)
	})
}

// SetBandwidthLimit implements admin.SetBandwidthLimit.
func (s *Service) SetBandwidthLimit(request admin.BandwidthLimit, knownOffices []string) (change admin.BandwidthChange, err error) {
	var rate config.Rate
	limit, err := parseLimit(request)
	if err := errors.Join(checkOffice(request.Office, knownOffices), rate.Set(request.Rate), err); err != nil {
		return change, err
	} else if rate < minBitsPerSecond {
		return change, fmt.Errorf("rate %q is below the minimum of %s", request.Rate, config.Rate(minBitsPerSecond))
	}
	limit.BitsPerSecond = uint64(rate)
	return admin.BandwidthChange{BandwidthLimit: convertLimit(limit)}, s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		switch index := findLimit(settings, limit); {
		case index < 0:
			settings.BandwidthLimits = append(settings.BandwidthLimits, limit)
		case settings.BandwidthLimits[index].BitsPerSecond == limit.BitsPerSecond:
			return false, nil
		default:
			settings.BandwidthLimits[index] = limit
		}
		if proto.Size(&api.FirmSettings{BandwidthLimits: settings.BandwidthLimits}) > maxBandwidthBytes {
			return false, fmt.Errorf("the list of bandwidth limits would exceed %d bytes; remove some first", maxBandwidthBytes)
		}
		return true, nil
	})
}

// RemoveBandwidthLimit implements admin.RemoveBandwidthLimit.
func (s *Service) RemoveBandwidthLimit(request admin.BandwidthLimit) (change admin.BandwidthChange, err error) {
	limit, err := parseLimit(request)
	if err != nil {
		return change, err
	}
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := findLimit(settings, limit)
		if index >= 0 {
			change = admin.BandwidthChange{BandwidthLimit: convertLimit(settings.BandwidthLimits[index]), IsRemoved: true}
			settings.BandwidthLimits = slices.Delete(settings.BandwidthLimits, index, index+1)
		} else if !change.IsRemoved {
			return false, fmt.Errorf("office %q has no limit for direction %s, %s, %s; see 'leasefs bandwidth list'",
				limit.Office, limit.Direction, formatDays(limit.Days), formatHours(limit))
		}
		return index >= 0, nil
	})
	return change, err
}

// ListBandwidthLimits implements admin.ListBandwidthLimits.
func (s *Service) ListBandwidthLimits() admin.BandwidthResponse {
	response := admin.BandwidthResponse{Limits: []admin.BandwidthLimit{}}
	if err := s.Refresh(); err != nil {
		response.HubError = err.Error()
	}
	for _, limit := range s.Settings().BandwidthLimits {
		response.Limits = append(response.Limits, convertLimit(limit))
	}
	slices.SortStableFunc(response.Limits, func(first, second admin.BandwidthLimit) int { return cmp.Compare(first.Office, second.Office) })
	return response
}

// FindRateLimits returns the lowest limits of office at now in bytes per second, or 0 for none. It does not block.
func (s *Service) FindRateLimits(office string, now time.Time) (uploadRate, downloadRate float64) {
	for _, limit := range s.Settings().BandwidthLimits {
		if limit.Office != office || !isInForce(limit, now) {
			continue
		}
		rate := float64(limit.BitsPerSecond) / 8
		if limit.Direction != "down" {
			uploadRate = min(rate, cmp.Or(uploadRate, rate))
		}
		if limit.Direction != "up" {
			downloadRate = min(rate, cmp.Or(downloadRate, rate))
		}
	}
	return uploadRate, downloadRate
}
