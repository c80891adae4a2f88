package sim

import (
	"leasefs/internal/dev/editor/program"
)

// application is a real program and the type of its documents.
type application struct {
	extension string
	program.Style
	// readsNothing: like a plotter, it replaces the document with bytes that do not derive from it.
	readsNothing bool
}

var applications = map[string]*application{
	"autocad":      {extension: ".dwg", Style: program.AutoCAD},
	"excel-2003":   {extension: ".xls", Style: program.Excel2003},
	"word-97":      {extension: ".doc", Style: program.Word97},
	"excel":        {extension: ".xlsx", Style: program.Excel},
	"word":         {extension: ".docx", Style: program.Word},
	"libreoffice":  {extension: ".ods", Style: program.LibreOffice},
	"solidworks":   {extension: ".sldprt", Style: program.SolidWorks},
	"microstation": {extension: ".dgn", Style: program.InPlace},
	"revit":        {extension: ".rvt", Style: program.Revit},
	"notepad":      {extension: ".txt", Style: program.Notepad},
	"text-editor":  {extension: ".md", Style: program.Handleless},
	"vim":          {extension: ".c", Style: program.Vim},
	"plotter":      {extension: ".pdf", Style: program.Notepad, readsNothing: true},
}

// editor is a running application with one document.
type editor struct {
	*client
	*editState
	program program.Document
}

func (c *client) newEditor(state *editState) *editor {
	return &editor{c, state, program.Document{
		Client: c, Name: state.document.path, Style: state.document.application.Style, Random: c.simulation.random, Sleep: c.simulation.sleepUpTo,
	}}
}

// getFile returns the write handle of an application that saves in place.
func (e *editor) getFile() *openFile { return e.program.File.(*openFile) }
