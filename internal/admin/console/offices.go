package console

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/report"
	"leasefs/internal/core/namespace"
)

// The size of a chart in SVG units.
const (
	chartWidth  = 180
	chartHeight = 32
)

// silenceTimeout is the age at which a filer's last report means that it is cut off or down.
const silenceTimeout = 5 * report.Interval / 2

// contactTimeout is the same for the last packet of an office, which sends a heartbeat every second.
const contactTimeout = 3 * time.Second

// officeRow describes an office by the samples of its serving machine.
type officeRow struct {
	Name, Primary      string
	Latest             *api.FilerSample // nil if no hub node has a report
	Silence            int64            // the age of Latest or of the last contact if that exceeds its timeout, else 0
	Backlog, OpenFiles chart
}

// IsCurrent reports whether Latest describes the office as it is now.
func (r *officeRow) IsCurrent() bool { return r.Primary != "" && r.Silence == 0 }

// chart is a series over report.Window. A gap in the reports is a gap in the line.
type chart struct {
	Path    string
	Maximum uint64
}

func (c *console) showOffices(writer http.ResponseWriter, request *http.Request) {
	content := page{Title: "Offices", Refreshes: true}
	reports, err := c.ListReports(request.Context())
	if err != nil {
		content.Error = "This page shows only this filer: " + err.Error()
	}
	rows := summarizeOffices(reports.GetFilers(), reports.GetTime())
	for office, age := range reports.GetContactAges() {
		if row := rows[office]; row != nil && row.Silence == 0 && age > int64(contactTimeout) {
			row.Silence = age
		}
	}
	own := c.GetOwnReport()
	role := own.GetSamples()[len(own.GetSamples())-1].GetPairRole()
	// This filer's own samples are newer than the hub's, and stamped by its own clock.
	if rows[c.Office] == nil || role == admin.PairRolePrimary {
		maps.Copy(rows, summarizeOffices([]*api.FilerReport{own}, time.Now().UnixNano()))
	}
	if role != admin.PairRolePrimary && role != admin.PairRoleReader {
		content.Partner = c.describePartner(reports.GetFilers())
	}
	for _, office := range reports.GetOffices() {
		rows[office] = cmp.Or(rows[office], &officeRow{Name: office})
	}
	list := selectOffices(rows, parsePageRequest(request))
	if err == nil && role == admin.PairRolePrimary {
		list.Alerts = c.Settings.ListUsers().Alerts
	}
	content.Data = list
	c.render(writer, request, http.StatusOK, content)
}

// officeList is a page of offices. An office's name is its cursor.
type officeList struct {
	admin.Page
	Rows   []*officeRow
	Alerts []admin.RateAlert
}

func selectOffices(rows map[string]*officeRow, request admin.PageRequest) (list officeList) {
	filter := namespace.NewFilter("", request.Filter)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if !filter.Matches(name) {
			continue
		}
		if list.MatchCount++; len(list.Rows) == request.Limit {
			list.Next = list.Rows[request.Limit-1].Name
		} else if name > request.After {
			list.Rows = append(list.Rows, rows[name])
		}
	}
	return list
}

func summarizeOffices(filers []*api.FilerReport, now int64) map[string]*officeRow {
	rows := map[string]*officeRow{}
	series := map[string][]*api.FilerSample{}
	for _, filer := range filers {
		row := cmp.Or(rows[filer.GetOffice()], &officeRow{Name: filer.GetOffice()})
		rows[row.Name] = row
		for _, sample := range filer.GetSamples() {
			isPrimary, isNewer := sample.GetPairRole() == admin.PairRolePrimary, sample.GetTime() >= row.Latest.GetTime()
			if isPrimary {
				series[row.Name] = append(series[row.Name], sample)
			}
			if isPrimary && (isNewer || row.Primary == "") {
				row.Primary, row.Latest = filer.GetNode(), sample
			} else if row.Primary == "" && isNewer {
				row.Latest = sample
			}
		}
	}
	for name, row := range rows {
		if age := now - row.Latest.GetTime(); age > int64(silenceTimeout) {
			row.Silence = age
		}
		slices.SortFunc(series[name], func(a, b *api.FilerSample) int { return cmp.Compare(a.GetTime(), b.GetTime()) })
		row.Backlog = drawChart(series[name], now, (*api.FilerSample).GetUncommittedBytes)
		row.OpenFiles = drawChart(series[name], now, (*api.FilerSample).GetOpenFileCount)
	}
	return rows
}

func drawChart(samples []*api.FilerSample, now int64, getValue func(*api.FilerSample) uint64) chart {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample *api.FilerSample) bool { return now-sample.GetTime() > int64(report.Window) })
	var drawn chart
	for _, sample := range samples {
		drawn.Maximum = max(drawn.Maximum, getValue(sample))
	}
	var path strings.Builder
	for index, sample := range samples {
		x := chartWidth * (1 - float64(now-sample.GetTime())/float64(report.Window))
		y := chartHeight * (1 - float64(getValue(sample))/float64(max(drawn.Maximum, 1)))
		if index == 0 || sample.GetTime()-samples[index-1].GetTime() > int64(silenceTimeout) {
			fmt.Fprintf(&path, "M%.1f %.1f", x, y)
		}
		fmt.Fprintf(&path, "L%.1f %.1f", x, y)
	}
	drawn.Path = path.String()
	return drawn
}
