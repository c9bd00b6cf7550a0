// Package pebblelog passes the log of a Pebble database to log/slog.
package pebblelog

import (
	"fmt"
	"log/slog"
)

// Adapter implements pebble.Logger.
type Adapter struct {
	Logger *slog.Logger
	// Database names the database in each message.
	Database string
}

// Infof logs at the debug level.
func (adapter Adapter) Infof(format string, arguments ...any) {
	adapter.Logger.Debug(adapter.Database, "message", fmt.Sprintf(format, arguments...))
}

// Errorf logs at the error level.
func (adapter Adapter) Errorf(format string, arguments ...any) {
	adapter.Logger.Error(adapter.Database, "error", fmt.Sprintf(format, arguments...))
}

// Fatalf panics, because Pebble requires that it does not return.
func (adapter Adapter) Fatalf(format string, arguments ...any) {
	panic(fmt.Errorf("%s: %w", adapter.Database, fmt.Errorf(format, arguments...)))
}
