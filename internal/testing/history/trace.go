package history

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

// WriteTrace prints the faults and every event of a document in the order of their starts, and then its final state.
func (h *History) WriteTrace(output io.Writer, document string) error {
	type line struct {
		Call
		text string
	}
	var lines []line
	addLine := func(client Client, call Call, format string, arguments ...any) {
		if client.Document == document {
			lines = append(lines, line{call, client.describe() + ": " + fmt.Sprintf(format, arguments...)})
		}
	}
	for _, session := range h.Sessions {
		if session.Style != "" {
			addLine(session.Client, session.Open, "OPEN %s until %s: %+v", session.Style, formatTime(session.End), session.Content)
		}
	}
	for _, save := range h.Saves {
		client := cmp.Or(h.Sessions[save.Session], &Session{Client: Client{Document: save.Document}}).Client
		addLine(client, save.Call, "SAVE %s, parent %q, known %q, acknowledged %t", save.ID, save.Parent, save.Known, save.IsAcknowledged)
	}
	for _, step := range h.Steps {
		addLine(step.Client, step.Call, "process %s: %s %s %s%s", step.Process, step.Operation, step.Name, step.NewName, map[bool]string{true: "(writer)"}[step.IsWriter])
	}
	for _, read := range h.Reads {
		addLine(read.Client, read.Call, "READ %+v %+v", read.Content, read.Label)
	}
	for _, read := range h.SetReads {
		addLine(read.Client, read.Call, "READ %s %s %+v", read.Kind, read.Stem, read.Members)
	}
	for _, creation := range h.Creations {
		addLine(creation.Client, creation.Call, "CREATE %q, acknowledged %t, present %t", creation.Save, creation.IsAcknowledged, creation.IsPresent)
	}
	for _, move := range h.Moves {
		addLine(move.Client, move.Call, "MOVE to %s", move.Name)
	}
	if len(lines) == 0 {
		return fmt.Errorf("the record has no event of the document %q", document)
	}
	for _, fault := range h.Faults {
		lines = append(lines, line{Call{Start: fault.Start, End: fault.End}, fmt.Sprintf("FAULT %s %s: %s", fault.Kind, fault.Office, fault.Description)})
	}
	slices.SortFunc(lines, func(a, b line) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.text, b.text)) })
	for _, next := range lines {
		fmt.Fprintln(output, formatTime(next.Start), formatTime(next.End), next.text, next.Error)
	}
	if index := slices.IndexFunc(h.Finals, func(final *Final) bool { return final.Document == document }); index >= 0 {
		fmt.Fprintf(output, "HEAD %+v\n", h.Finals[index].Head)
		for _, kept := range h.Finals[index].Copies {
			fmt.Fprintf(output, "COPY %+v\n", kept)
		}
	}
	for _, leftover := range h.Leftovers {
		if save := h.Saves[leftover.Content.Save]; save != nil && save.Document == document {
			fmt.Fprintf(output, "LEFTOVER %+v\n", *leftover)
		}
	}
	return nil
}
