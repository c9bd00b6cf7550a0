// Package audit is a node's log of who has removed, renamed or changed the permissions of which path, and of the administrative commands.
//
// Invariants:
//   - A change is recorded by the node that has committed it, after the commit. A repeated request is recorded again, with the same ID.
//   - Adding a record never blocks. A record that cannot be written is counted in a later one with ActionGap.
//   - A file has one JSON object per line, and a name that sorts by the time of its creation. Only the newest grows.
//
// journal/visibility.md has the alternatives.
package audit

import (
	"encoding/json"
	"strings"
	"time"
	"unicode/utf8"
)

// The values of Record.Action.
const (
	ActionRemove      = "remove"
	ActionRename      = "rename"
	ActionExchange    = "exchange"
	ActionPermissions = "set_permissions"
	ActionCommand     = "command"
	ActionGap         = "gap"
)

// Record is one line of the log.
type Record struct {
	Time   time.Time `json:"time"`
	Action string    `json:"action"`
	// Client is the name of the certificate, Site its site, and Address the one that it has connected from.
	Client  string `json:"client,omitempty"`
	Site    string `json:"site,omitempty"`
	Address string `json:"address,omitempty"`
	// Host, User, Process and the paths are as the client states them. A path that the client has not cached starts with a fragment ID.
	Host    string  `json:"host,omitempty"`
	User    *uint32 `json:"uid,omitempty"`
	Process uint32  `json:"pid,omitempty"`
	Path    string  `json:"path,omitempty"`
	NewPath string  `json:"new_path,omitempty"`
	// PathBytes and NewPathBytes are present for a path that is not UTF-8, which a JSON string cannot carry.
	PathBytes    []byte `json:"path_base64,omitempty"`
	NewPathBytes []byte `json:"new_path_base64,omitempty"`
	Inode        uint64 `json:"inode,string,omitempty"`
	// HasReplaced states that a rename has removed a file at NewPath.
	HasReplaced bool `json:"replaced,omitempty"`
	// These are the new values. ACL is the name of the attribute that was set or removed.
	Mode  string  `json:"mode,omitempty"`
	Owner *uint32 `json:"owner,omitempty"`
	Group *uint32 `json:"group,omitempty"`
	ACL   string  `json:"acl,omitempty"`

	Command    string          `json:"command,omitempty"`
	Parameters json.RawMessage `json:"parameters,omitempty"`
	Error      string          `json:"error,omitempty"`
	// LostCount is that of ActionGap.
	LostCount uint64 `json:"lost,omitempty"`
	// ID is equal in the records of one change.
	ID   string `json:"id,omitempty"`
	Node string `json:"node"`
}

// SetPaths copies both paths.
func (record *Record) SetPaths(path, newPath []byte) {
	if record.Path = string(path); !utf8.Valid(path) {
		record.PathBytes = []byte(record.Path)
	}
	if record.NewPath = string(newPath); !utf8.Valid(newPath) {
		record.NewPathBytes = []byte(record.NewPath)
	}
}

// GetPaths is the inverse of SetPaths, also after a record was encoded.
func (record *Record) GetPaths() (path, newPath string) {
	if path = record.Path; record.PathBytes != nil {
		path = string(record.PathBytes)
	}
	if newPath = record.NewPath; record.NewPathBytes != nil {
		newPath = string(record.NewPathBytes)
	}
	return path, newPath
}

// IsInTree reports whether path is root or below it. Each path is in the tree "/", also one that starts with a fragment ID.
func IsInTree(path, root string) bool {
	rest, hasPrefix := strings.CutPrefix(path, strings.TrimSuffix(root, "/"))
	return root == "/" || root == "" || hasPrefix && (rest == "" || rest[0] == '/')
}

// affectsTree includes a change of an ancestor of root, which removes, moves or hides that too.
func (record *Record) affectsTree(root string) bool {
	path, newPath := record.GetPaths()
	return record.Action == ActionGap || IsInTree(path, root) || path != "" && IsInTree(root, path) || newPath != "" && (IsInTree(newPath, root) || IsInTree(root, newPath))
}
