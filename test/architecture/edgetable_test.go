package architecture

// productLayout is the table of the edge core. Packages are named by their path within the module.
var productLayout = edgeLayout{
	rows:              []edgeRow{},
	waitLoop:          "",
	backgroundTasks:   []string{},
	savehintImporters: []string{},
	dynamicTypes: []string{
		"error", "iter.Seq", "iter.Seq2", "internal/core/sched.Scheduler", "internal/core/sched.Cond", "internal/core/control.Caller",
		"internal/edge/replica.PrimaryTerm", "internal/edge/replica.Store", "internal/edge/content.Store",
	},
}
