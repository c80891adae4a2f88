package node

import (
	"io"
	"path/filepath"

	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	auditFileName      = "audit.jsonl"
	auditFileMegabytes = 100
	auditFileCount     = 100
)

// openAudit returns the writer of the node's audit log: JSON lines in the data directory, rotated by size.
func (p *process) openAudit(dataDirectory string) io.Writer {
	file := &lumberjack.Logger{
		Filename: filepath.Join(dataDirectory, auditFileName), MaxSize: auditFileMegabytes, MaxBackups: auditFileCount, Compress: true,
	}
	p.pushClose("audit log", file.Close)
	return file
}
