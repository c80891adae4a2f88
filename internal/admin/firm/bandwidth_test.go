package firm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/admin"
)

func TestLowestLimitOfTheHourApplies(t *testing.T) {
	settings := &api.FirmSettings{}
	for bytesPerSecond, request := range map[uint64]admin.BandwidthLimit{
		50: {Office: "leeds", Direction: "up"},
		20: {Office: "leeds", Days: "Mon-Fri", Hours: "08:00-18:00"},
		10: {Office: "leeds", Days: "sun", Hours: "22:00-06:00", Direction: "down"},
		1:  {Office: "perth"},
	} {
		limit, err := parseLimit(request)
		require.NoError(t, err)
		limit.BitsPerSecond = 8 * bytesPerSecond
		settings.BandwidthLimits = append(settings.BandwidthLimits, limit)
	}
	service := &Service{}
	service.settings.Store(settings)
	for text, expected := range map[string][2]float64{ // the 4th is a Monday
		"04 05:59": {50, 10}, "04 06:00": {50, 0}, "04 08:00": {20, 20}, "08 17:59": {20, 20}, "08 18:00": {50, 0}, "09 12:00": {50, 0},
		"10 05:00": {50, 0}, "10 22:00": {50, 10},
	} {
		now, err := time.Parse("2006-01-02 15:04", "2027-01-"+text)
		require.NoError(t, err)
		uploadRate, downloadRate := service.FindRateLimits("leeds", now)
		require.Equal(t, expected, [2]float64{uploadRate, downloadRate}, text)
	}
}

func TestScheduleIsParsedAndFormatted(t *testing.T) {
	for text, expected := range map[string]string{"sun-thu": "mon-thu,sun", "sat, sun": "sat-sun", "wed": "wed", "tue-mon": "mon-sun"} {
		days, err := parseDays(text)
		require.NoError(t, err)
		require.Equal(t, expected, formatDays(days))
	}
	for _, request := range []admin.BandwidthLimit{
		{Days: "monday"}, {Days: "mon-"}, {Hours: "8-18"}, {Hours: "08:00"}, {Hours: "08:00-08:00"}, {Hours: "24:00-06:00"}, {Hours: "08:00-25:00"}, {Direction: "in"},
	} {
		_, err := parseLimit(request)
		require.ErrorContains(t, err, `"`+request.Days+request.Hours+request.Direction+`"`)
	}
}
