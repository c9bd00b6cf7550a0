package diskio

import (
	"fmt"
	"log/slog"
)

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct {
	logger *slog.Logger
	// database names the database in each message.
	database string
}

func (adapter pebbleLogger) Infof(format string, arguments ...any) {
	adapter.logger.Debug(adapter.database, "message", fmt.Sprintf(format, arguments...))
}

func (adapter pebbleLogger) Errorf(format string, arguments ...any) {
	adapter.logger.Error(adapter.database, "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return.
func (adapter pebbleLogger) Fatalf(format string, arguments ...any) {
	ExitProcess(adapter.logger, fmt.Errorf("%s: %w", adapter.database, fmt.Errorf(format, arguments...)))
}
