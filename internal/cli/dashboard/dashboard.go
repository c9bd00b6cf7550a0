// Package dashboard serves a web page with the state of a cluster and the placement of its directories.
//
// Invariants:
//   - It changes nothing, and reads with the permissions of the process's user.
//   - Every URL starts with a random token. Neither another user of the machine nor a page of another
//     origin knows it, also if that origin's name resolves to this server (DNS rebinding).
//   - The page loads nothing from elsewhere, and inserts names only as text.
//   - One status query, one survey and maxCountConcurrency counts run at a time, and none without a request.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// maxCountConcurrency is also the number of counts that a page requests at a time.
const maxCountConcurrency = 4

// mountTimeout limits a call that the mount answers from its memory.
const mountTimeout = time.Second

//go:embed assets
var assets embed.FS

// Dashboard is an http.Handler.
type Dashboard struct {
	root, token string
	client      *admin.Client
	routes      http.Handler
}

// New returns the dashboard of root, a directory inside a mount.
func New(ctx context.Context, root string) (*Dashboard, error) {
	client, err := control.NewAdminClient(ctx, root)
	if err != nil {
		return nil, err
	}
	// Other errors, such as those of an outage, are what the page is for.
	_, err = control.Survey.Invoke(ctx, root, control.SurveyParameters{Offset: math.MaxUint32}, nil)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EACCES) {
		return nil, err
	}
	dashboard := &Dashboard{root: root, token: rand.Text(), client: client}
	mux := http.NewServeMux()
	mux.Handle("GET /status.json", newJSONHandler(1, dashboard.getStatus))
	mux.Handle("GET /survey.json", newJSONHandler(1, dashboard.surveyDirectory))
	mux.Handle("GET /count.json", newJSONHandler(maxCountConcurrency, dashboard.countTree))
	mux.HandleFunc("GET /", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, filepath.Join("assets", request.URL.Path))
	})
	dashboard.routes = http.StripPrefix("/"+dashboard.token, mux)
	return dashboard, nil
}

// GetURLPath returns the path of the page, which is a secret.
func (dashboard *Dashboard) GetURLPath() string { return "/" + dashboard.token + "/" }

// ServeHTTP implements http.Handler.
func (dashboard *Dashboard) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	token, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if !hasSlash || subtle.ConstantTimeCompare([]byte(token), []byte(dashboard.token)) != 1 {
		http.Error(response, `Open the whole URL that "roamfs dashboard" printed.`, http.StatusForbidden)
		return
	}
	dashboard.routes.ServeHTTP(response, request)
}

// newJSONHandler runs query for up to concurrency requests at a time.
func newJSONHandler(concurrency int64, query func(*http.Request) (any, error)) http.HandlerFunc {
	slot := semaphore.NewWeighted(concurrency)
	return func(response http.ResponseWriter, request *http.Request) {
		if slot.Acquire(request.Context(), 1) != nil {
			return
		}
		result, err := query(request)
		slot.Release(1)
		if err != nil {
			http.Error(response, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(result) // It fails only if the browser has disconnected.
	}
}

func (dashboard *Dashboard) getStatus(request *http.Request) (any, error) {
	status, nodeCounts := dashboard.client.GetStatus(request.Context()), map[string]int{}
	if !slices.ContainsFunc(status.Sites, func(site admin.SiteStatus) bool { return site.IsReachable }) {
		// All queries pass through the mount, so its failure says nothing about the sites.
		ctx, cancel := context.WithTimeout(request.Context(), mountTimeout)
		defer cancel()
		if _, err := control.NewAdminClient(ctx, dashboard.root); err != nil {
			return nil, fmt.Errorf("the mount of %q does not answer: %w", dashboard.root, err)
		}
	}
	for _, site := range dashboard.client.GetConfig().Sites {
		nodeCounts[site.Name] = len(site.Nodes)
	}
	return struct {
		*admin.Status
		Root string `json:"root"`
		// NodeCounts covers the unreachable sites too, which list no nodes.
		NodeCounts map[string]int `json:"node_counts"`
	}{status, dashboard.root, nodeCounts}, nil
}

// getPath returns the absolute form of the request's parameter "path".
func (dashboard *Dashboard) getPath(request *http.Request) (string, error) {
	path := "./" + request.FormValue("path")
	if !filepath.IsLocal(path) {
		return "", fmt.Errorf("path %q is outside %q", path, dashboard.root)
	}
	return dashboard.root + "/" + filepath.Clean(path), nil
}

func (dashboard *Dashboard) surveyDirectory(request *http.Request) (any, error) {
	path, err := dashboard.getPath(request)
	if err != nil {
		return nil, err
	}
	offset, err := strconv.ParseUint(request.FormValue("offset"), 10, 32)
	if err != nil {
		return nil, fmt.Errorf("offset: %w", err)
	}
	return control.Survey.Invoke(request.Context(), path, control.SurveyParameters{Offset: uint32(offset)}, nil)
}

func (dashboard *Dashboard) countTree(request *http.Request) (any, error) {
	path, err := dashboard.getPath(request)
	if err != nil {
		return nil, err
	}
	count, err := control.Count.Invoke(request.Context(), path, struct{}{}, nil)
	if err != nil {
		return nil, err
	}
	row := struct {
		control.TreeCount
		Usage *control.TreeUsage `json:"usage,omitempty"`
	}{TreeCount: count}
	ctx := request.Context()
	// The usage of a sealed tree is a walk too, and after a failure the totals may wait for the same site.
	if count.IsSealed && count.IsPartial || count.UsesLocalCopy || count.RefusalCount > 0 || count.Error != "" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, mountTimeout)
		defer cancel()
	}
	if usage, err := control.GetUsage.Invoke(ctx, path, struct{}{}, nil); err == nil {
		row.Usage = &usage
	}
	return row, nil
}
