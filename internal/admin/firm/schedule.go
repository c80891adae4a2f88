package firm

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/api"
)

const minutesPerDay = 24 * 60

// dayNames are in the order of the bits of api.BandwidthLimit.Days.
var dayNames = []string{"mon", "tue", "wed", "thu", "fri", "sat", "sun"}

// parseDays accepts days and ranges, such as "mon-wed,sat" or "sun-thu".
func parseDays(text string) (days uint32, err error) {
	for part := range strings.SplitSeq(strings.ToLower(text), ",") {
		firstName, lastName, isRange := strings.Cut(strings.TrimSpace(part), "-")
		if !isRange {
			lastName = firstName
		}
		day, lastDay := slices.Index(dayNames, firstName), slices.Index(dayNames, lastName)
		if day < 0 || lastDay < 0 {
			return 0, fmt.Errorf(`days %q are invalid: expected a list such as "mon-fri" or "sat,sun"`, text)
		}
		for days |= 1 << day; day != lastDay; days |= 1 << day {
			day = (day + 1) % len(dayNames)
		}
	}
	return days, nil
}

func formatDays(days uint32) string {
	var parts []string
	for day := 0; day < len(dayNames); day++ {
		if days&(1<<day) == 0 {
			continue
		}
		part := dayNames[day]
		for firstDay := day; day+1 < len(dayNames) && days&(1<<(day+1)) != 0; day++ {
			part = dayNames[firstDay] + "-" + dayNames[day+1]
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ",")
}

func parseMinute(text string) (minute uint32, isValid bool) {
	if text == "24:00" {
		return minutesPerDay, true
	}
	parsed, err := time.Parse("15:04", text)
	return uint32(60*parsed.Hour() + parsed.Minute()), err == nil
}

func parseHours(text string) (startMinute, endMinute uint32, err error) {
	startText, endText, _ := strings.Cut(text, "-")
	startMinute, isStartValid := parseMinute(startText)
	endMinute, isEndValid := parseMinute(endText)
	if !isStartValid || !isEndValid || startMinute == endMinute || startMinute == minutesPerDay {
		return 0, 0, fmt.Errorf(`hours %q are invalid: expected two different times such as "08:00-18:00"`, text)
	}
	return startMinute, endMinute, nil
}

func formatHours(limit *api.BandwidthLimit) string {
	return fmt.Sprintf("%02d:%02d-%02d:%02d", limit.StartMinute/60, limit.StartMinute%60, limit.EndMinute/60, limit.EndMinute%60)
}

// isInForce uses the time zone of now. Hours that pass midnight belong to the day on which they start.
func isInForce(limit *api.BandwidthLimit, now time.Time) bool {
	minute := uint32(60*now.Hour() + now.Minute())
	hasDay := func(daysAgo int) bool { return limit.Days&(1<<((int(now.Weekday())+13-daysAgo)%7)) != 0 }
	if limit.StartMinute < limit.EndMinute {
		return hasDay(0) && minute >= limit.StartMinute && minute < limit.EndMinute
	}
	return hasDay(0) && minute >= limit.StartMinute || hasDay(1) && minute < limit.EndMinute
}
