package test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// scriptedStatus describes the status.json of two sites with one node each.
type scriptedStatus struct {
	tokyoState, leaderlessShards string
	sentBytes                    int
}

func (status scriptedStatus) encodeJSON() string {
	const site = `{"name":%q,"reachable":true,"health":{"level":"good","text":"healthy"},"leaderless_shards":[%s],"under_replicated_shards":[],"moves_in_flight":0,"available_bytes":0,"nodes":[{"id":"node","state":%q}]}`
	const link = `{"from":%q,"to":%q,"up":true,"rtt_ms":1,"sent_bytes":%d,"migration_bytes":0}`
	return fmt.Sprintf(`{"root":"/","under_replicated_shards":0,"moves_in_flight":0,"sites":[`+site+","+site+`],"links":[`+link+","+link+"]}",
		"vancouver", "", "up", "tokyo", status.leaderlessShards, cmp.Or(status.tokyoState, "up"), "vancouver", "tokyo", 0, "tokyo", "vancouver", status.sentBytes)
}

// pageProbe hides the page from the first to the 40th second if its URL asks for that, and keeps what it has ever shown in the title.
const pageProbe = `
if (location.hash === "#hidden") Object.defineProperty(document, "hidden", { get: () => performance.now() > 1000 && performance.now() < 40000 });
setInterval(() => {
  if (document.querySelector("tr.stale") && !document.title.includes("grey")) document.title += " grey";
  if (/[GM]bit/.test(document.getElementById("links").textContent) && !document.title.includes("busy")) document.title += " busy";
}, 100);
`

// pageScript answers the requests of a page by their count from 1. An answer that is no JSON object is a refusal.
type pageScript struct {
	getStatus           func(count int) scriptedStatus
	getSurvey, getCount func(count int) string
}

func renderScriptedPage(t *testing.T, address, fragment string, durationSeconds int, script pageScript) string {
	var statusCount, surveyCount, countCount atomic.Int64
	proxy := startPageProxy(t, address, `<script src="probe.js"></script>`, func(response http.ResponseWriter, _ *http.Request, name string) bool {
		var answer string
		switch {
		case name == "probe.js":
			response.Header().Set("Content-Type", "text/javascript")
			_, _ = io.WriteString(response, pageProbe)
			return true
		case name == "status.json" && script.getStatus != nil:
			answer = script.getStatus(int(statusCount.Add(1))).encodeJSON()
		case name == "survey.json" && script.getSurvey != nil:
			answer = script.getSurvey(int(surveyCount.Add(1)))
		case name == "survey.json":
			answer = `{"subdirectories":[],"count":0,"page_size":40}`
		case name == "count.json" && script.getCount != nil:
			answer = script.getCount(int(countCount.Add(1)))
		default:
			return false
		}
		if !strings.HasPrefix(answer, "{") {
			response.WriteHeader(http.StatusUnprocessableEntity)
		}
		_, _ = io.WriteString(response, answer)
		return true
	})
	return runBrowser(t, proxy+fragment, fmt.Sprint("--virtual-time-budget=", durationSeconds*1000))
}

func expectNoText(t *testing.T, page, text string) {
	t.Helper()
	if strings.Contains(page, text) {
		t.Errorf("the page has %q:\n%s", text, page)
	}
}

func TestDashboardShowsOnlyWhatIsCurrent(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("the program chromium is not installed; .ci/run installs it")
	}
	cluster := harness.StartCluster(t, buildTopology(1, 1))
	root := cluster.GetPath("vancouver-1")
	address := startServer(t, exec.Command(string(harness.Program), "dashboard", root), findURL)
	getHealthyStatus := func(int) scriptedStatus { return scriptedStatus{} }
	getNumberedCount := func(count int) string { return fmt.Sprintf(`{"held_at":"count %d."}`, count) }

	t.Run("hidden tab", func(t *testing.T) {
		page := renderScriptedPage(t, address, "#hidden", 46, pageScript{getStatus: getHealthyStatus, getCount: getNumberedCount})
		expectTexts(t, page, " grey</title>", "held at count 3.")
		expectNoText(t, page, `class="stale"`)
	})
	t.Run("site without a majority", func(t *testing.T) {
		// The second status starts a survey before the pause of 3 s has ended.
		page := renderScriptedPage(t, address, "", 3, pageScript{
			getStatus: func(count int) scriptedStatus { return scriptedStatus{leaderlessShards: "0"[:min(count-1, 1)]} },
			getCount: func(count int) string {
				return fmt.Sprintf(`{"held_at":"count %d.","sealed":true,"sealed_trees":1,"copies_by_site":{"tokyo":1},"pending_copies_by_site":{}}`, count)
			},
		})
		expectTexts(t, page, "1 of 2</strong>sites serving", "held at count 2.", `<p class="bad">copy at tokyo, which is not serving`)
	})
	t.Run("paused gateway", func(t *testing.T) {
		page := renderScriptedPage(t, address, "", 6, pageScript{getStatus: func(count int) scriptedStatus {
			if count == 3 {
				return scriptedStatus{sentBytes: 200 << 20}
			}
			return scriptedStatus{tokyoState: "down", sentBytes: 2 << 20}
		}})
		expectTexts(t, page, `data-label="Total">≥ 2.0 MiB`)
		expectNoText(t, page, " busy</title>")
	})
	t.Run("deleted directory", func(t *testing.T) {
		page := renderScriptedPage(t, address, "", 5, pageScript{getStatus: getHealthyStatus, getCount: getNumberedCount, getSurvey: func(count int) string {
			return []string{`{"subdirectories":[],"count":0}`, "no such file"}[min(count-1, 1)]
		}})
		expectTexts(t, page, "no such file")
		expectNoText(t, page, "All of this directory")
	})
	t.Run("offset and blank name", func(t *testing.T) {
		renderSurvey := func(fragment, survey string) string {
			return renderScriptedPage(t, address, fragment, 1, pageScript{getCount: getNumberedCount, getSurvey: func(int) string { return survey }})
		}
		expectNoText(t, renderSurvey("#?200", `{"subdirectories":[],"count":200,"page_size":40}`), "201 to 200")
		expectTexts(t, renderSurvey("", `{"subdirectories":["IA=="],"count":1,"page_size":40}`), `>" "</a>`)
	})
	t.Run("killed mount", func(t *testing.T) {
		cluster.RunSimCommand("mount", "kill", "vancouver-1")
		page := renderPage(t, address)
		expectTexts(t, page, fmt.Sprintf("the mount of %q does not answer", root), `<main class="stale">`)
		expectNoText(t, page, "nodes up")
	})
}
