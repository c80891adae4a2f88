package admin

import "log/slog"

// LogAction precedes a change, so that the log has it even if the node dies before the caller calls logEnd with its outcome.
// callerAttributes say who has asked for it, unless logger does.
func LogAction[Request, Response any](logger *slog.Logger, method Method[Request, Response], request Request, callerAttributes ...any) (logEnd func(error)) {
	logger = logger.With("method", method.Name()).With(callerAttributes...).With("request", request)
	logger.Info("action requested")
	return func(err error) { logger.Info("administrative action", "error", err) }
}
