package admin

import "log/slog"

// LogAction precedes a change, so that the log has it even if the node dies before the caller calls logEnd with its outcome.
func LogAction[Request, Response any](logger *slog.Logger, method Method[Request, Response], request Request) (logEnd func(error)) {
	logger.Info("action requested", "method", method.Name(), "request", request)
	return func(err error) {
		logger.Info("administrative action", "method", method.Name(), "request", request, "error", err)
	}
}
