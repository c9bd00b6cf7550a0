package test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// refreshProbe focuses and selects the link of a counted row, waits until the row has been counted again, and
// writes what has survived into the title.
const refreshProbe = `
const waitUntil = async (condition) => { while (!condition()) await new Promise((resolve) => setTimeout(resolve, 100)); };
const getRow = () => document.querySelector('tr[data-key="sequence"]');
const getTime = () => getRow()?.querySelector('[data-label="Counted at"]')?.textContent;
await waitUntil(getTime);
const link = getRow().querySelector("a"), firstTime = getTime();
link.focus();
getSelection().selectAllChildren(link);
await waitUntil(() => getTime() !== firstTime);
const overflows = [document.documentElement, ...document.querySelectorAll("section")].some((element) => element.scrollWidth > element.clientWidth);
document.title = "focus " + (document.activeElement === link) + ", selection " + getSelection() + ", overflow " + overflows;
`

func TestDashboardShowsMovesAndWhatAnOutageLeaves(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	root := cluster.GetPath("vancouver-1", "shows")
	for _, shot := range []string{"/sequence/moved/renders", "/sequence/kept"} {
		harness.RequireNoError(t, errors.Join(os.MkdirAll(root+shot, 0o755), os.WriteFile(root+shot+"/file", make([]byte, 1000), 0o644)))
	}
	cluster.RunCommand("move", root+"/sequence/moved", "--to", "tokyo", "--wait")
	addresses := map[string]string{}
	for _, site := range []string{"vancouver", "tokyo"} {
		addresses[site] = startServer(t, exec.Command(string(harness.Program), "dashboard", cluster.GetPath(site+"-1", "shows")), findURL)
	}
	// The names are in base64: "sequence" and "moved".
	expectResponse(t, "GET", addresses["vancouver"]+"count.json?path=", http.StatusOK,
		`"moves":[{"from":"vancouver","to":"tokyo","directory":["c2VxdWVuY2U=","bW92ZWQ="],"moving":0,"moved":3}]`)
	expectResponse(t, "GET", addresses["tokyo"]+"survey.json?offset=0&path=sequence/moved", http.StatusOK, `"owner":"tokyo","placement":"staying`)

	t.Run("browser", func(t *testing.T) {
		if _, err := exec.LookPath("chromium"); err != nil {
			t.Skip("the program chromium is not installed; .ci/run installs it")
		}
		address := startPageProxy(t, addresses["vancouver"], `<script type="module" src="probe.js"></script>`, func(response http.ResponseWriter, _ *http.Request, name string) bool {
			if name == "probe.js" {
				response.Header().Set("Content-Type", "text/javascript")
				_, _ = io.WriteString(response, refreshProbe)
			}
			return name == "probe.js"
		})
		expectTexts(t, runBrowser(t, address, "--virtual-time-budget=8000", "--window-size=390,800"), "<title>focus true, selection sequence, overflow false</title>")
	})

	cluster.RunSimCommand("link", "vancouver", "tokyo", "--down")
	expectResponse(t, "GET", addresses["vancouver"]+"count.json?path=", http.StatusOK,
		`"fragments_by_site":{"vancouver":4}`, `"refusals":["tokyo owns \"/shows/sequence/moved\": `, `"partial":true`)
	expectResponse(t, "GET", addresses["tokyo"]+"survey.json?offset=0&path=sequence", http.StatusOK, `"subdirectories":["bW92ZWQ="]`, `"refusal":"vancouver owns \"/shows/sequence\": `)
	expectResponse(t, "GET", addresses["tokyo"]+"count.json?path=", http.StatusOK, `"fragments_by_site":{"tokyo":3}`, `"partial":true`)
	expectOutput(t, exec.Command(string(harness.Program), "where", root+"/sequence/moved/renders"), false, `tokyo owns "/shows/sequence/moved"`)
}

func TestStatusNamesTheUsersOfALink(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	content := make([]byte, 3<<20)
	harness.RequireNoError(t, errors.Join(os.MkdirAll(cluster.GetPath("vancouver-1", "shows/shot"), 0o755),
		os.WriteFile(cluster.GetPath("vancouver-1", "shows/shot/texture"), content, 0o644)))
	harness.RequireNoError(t, harness.CheckContent(cluster.GetPath("tokyo-1", "shows/shot/texture"), content))
	harness.WaitUntil(t, "status names the directory and the mount", func() error {
		output := strings.Join(strings.Fields(string(cluster.RunCommand("status", cluster.GetPath("vancouver-1"), "--traffic"))), " ")
		if !strings.Contains(output, `DIRECTORY vancouver tokyo 3.0 MiB "/shows/shot"`) || !strings.HasSuffix(output, ":"+cluster.GetPath("tokyo-1")+`"`) {
			return errors.New(output)
		}
		return nil
	})
}

func TestDashboardShowsWhatACutMakesUnknown(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("the program chromium is not installed; .ci/run installs it")
	}
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	root := cluster.GetPath("vancouver-1")
	requireScript(t, root, `mkdir -p show/shot; truncate -s 3M show/sparse; "$0" quota set show --bytes 9MiB; "$0" hold show --at vancouver; "$0" hold show/shot --at tokyo`)
	waitForUsage(t, root+"/show", 1, 1, map[string]uint64{"vancouver": 3 << 20})
	address := startServer(t, exec.Command(string(harness.Program), "dashboard", root), findURL)
	expectTexts(t, renderPage(t, address), `data-label="Size">3.0 MiB<`, "quota: 3.0 MiB of 9.0 MiB")

	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	const unknown = "The state of the protected directories of tokyo is unknown."
	harness.WaitUntil(t, "status shows the cut", func() error { return checkOutput(cluster, unknown, "status", root) })
	expectTexts(t, renderPage(t, address), unknown, `data-label="Size">≥ 3.0 MiB<`, "quota: ≥ 3.0 MiB of 9.0 MiB")
}
