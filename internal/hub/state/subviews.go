package state

// A View has the reads of single records that every part of the shard needs. Each type here adds the queries of one subject.

// OfficeView reads the registered offices, and what a restore expects of them.
type OfficeView struct{ View }

// Offices returns the OfficeView of the same state.
func (v View) Offices() OfficeView { return OfficeView{v} }

// RetentionView reads the versions and contents that garbage collection and fsck visit.
type RetentionView struct{ View }

// Retention returns the RetentionView of the same state.
func (v View) Retention() RetentionView { return RetentionView{v} }

// HistoryView reads the earlier states of names, and the activity log.
type HistoryView struct{ View }

// History returns the HistoryView of the same state.
func (v View) History() HistoryView { return HistoryView{v} }

// CopyView reads conflicts and their copies.
type CopyView struct{ View }

// Copies returns the CopyView of the same state.
func (v View) Copies() CopyView { return CopyView{v} }

// DirectoryView reads what a removal, a move or a restoration of a directory depends on.
type DirectoryView struct{ View }

// Directories returns the DirectoryView of the same state.
func (v View) Directories() DirectoryView { return DirectoryView{v} }

// LeaseView reads the leases of a holder or a directory.
type LeaseView struct{ View }

// Leases returns the LeaseView of the same state.
func (v View) Leases() LeaseView { return LeaseView{v} }

// TransactionView reads prepared and decided transactions.
type TransactionView struct{ View }

// Transactions returns the TransactionView of the same state.
func (v View) Transactions() TransactionView { return TransactionView{v} }

// SaveView reads the saves in parts.
type SaveView struct{ View }

// Saves returns the SaveView of v.
func (v View) Saves() SaveView { return SaveView{v} }
