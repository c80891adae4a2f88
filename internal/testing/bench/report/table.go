package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// Table is a part of a report whose rows have one value for each column.
type Table struct {
	Title   string   `json:"title"`
	Columns []string `json:"columns"`
	Rows    []Row    `json:"rows"`
}

// Row is one line of a Table.
type Row struct {
	Name   string   `json:"name"`
	Values []Number `json:"values"`
	Note   string   `json:"note,omitempty"`
}

// AddRow appends row to the table with title, and creates that table with columns at its first use.
func (r *Report) AddRow(title string, columns []string, row Row) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.tables, func(t Table) bool { return t.Title == title })
	if index < 0 {
		index, r.tables = len(r.tables), append(r.tables, Table{Title: title, Columns: columns})
	}
	r.tables[index].Rows = append(r.tables[index].Rows, row)
}

func (t Table) write(output io.Writer) error {
	text := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(text, "\n%s", t.Title)
	for _, column := range t.Columns {
		fmt.Fprintf(text, "\t%7s", column)
	}
	fmt.Fprintln(text, "\t")
	for _, row := range t.Rows {
		fmt.Fprint(text, row.Name)
		for index, value := range row.Values {
			decimalCount := 1
			if value >= 100 || value == Number(int64(value)) {
				decimalCount = 0
			}
			fmt.Fprintf(text, "\t%*.*f", max(7, len(t.Columns[index])), decimalCount, value)
		}
		fmt.Fprintf(text, "\t%s\n", row.Note)
	}
	return text.Flush()
}
