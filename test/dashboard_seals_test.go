package test

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestDashboardShowsSealsAndCopies(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	root := cluster.GetPath("vancouver-1", "library")
	for _, version := range []string{"/oak/v1", "/oak/v2", "/oak/work", "/python"} {
		harness.RequireNoError(t, errors.Join(os.MkdirAll(root+version+"/inner", 0o755), os.WriteFile(root+version+"/inner/file", make([]byte, 1000), 0o644)))
	}
	cluster.RunCommand("seal", root+"/oak/v1", "--copy-at", "tokyo", "--wait")
	cluster.RunCommand("seal", root+"/oak/v2")
	cluster.RunCommand("quota", "set", root+"/oak", "--bytes", "1MiB")
	cluster.RunCommand("seal", root+"/python", "--copy-at", "tokyo", "--wait")
	address := startServer(t, exec.Command(string(harness.Program), "dashboard", root), findURL)

	for path, expectedTexts := range map[string][]string{
		"oak":          {`"sealed":false,"sealed_trees":2,"copies_by_site":{"tokyo":1},"pending_copies_by_site":{}`, `{"vancouver":10}`, `{"tokyo":1000,"vancouver":3000}`},
		"oak/v2":       {`"sealed":true,"sealed_trees":1,"copies_by_site":{}`},
		"oak/work":     {`"sealed":false,"sealed_trees":0`},
		"python/inner": {`"sealed":true,"sealed_trees":1,"copies_by_site":{"tokyo":1}`, `{"vancouver":2}`},
	} {
		expectResponse(t, "GET", address+"count.json?path="+path, http.StatusOK, append(expectedTexts, `"partial":false`)...)
	}
	expectResponse(t, "GET", address+"survey.json?offset=0&path=python", http.StatusOK, `"count":1`)
	t.Run("browser", func(t *testing.T) {
		if _, err := exec.LookPath("chromium"); err != nil {
			t.Skip("the program chromium is not installed; .ci/run installs it")
		}
		expectTexts(t, renderPage(t, address), ">2 sealed trees<", ">1 with a copy at tokyo<", ">sealed<", ">copy at tokyo<", " of 1.0 MiB<")
	})

	root = cluster.GetPath("tokyo-1", "library")
	address = startServer(t, exec.Command(string(harness.Program), "dashboard", root), findURL)
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--down")
	for path, expectedTexts := range map[string][]string{
		"python":       {`{"tokyo":1000,"vancouver":1000}`, `"refusal_count":0,"partial":false`},
		"python/inner": {`{"vancouver":2}`, `"refusal_count":0,"partial":false`},
		"":             {`{"tokyo":2000,"vancouver":2000}`, `"partial":true`},
	} {
		expectResponse(t, "GET", address+"count.json?path="+path, http.StatusOK, append(expectedTexts, `"pending_copies_by_site":{},"from_local_copy":true`)...)
	}
	expectResponse(t, "GET", address+"survey.json?offset=0&path=python", http.StatusOK, `"count":1`, `"owner":"vancouver"`)
	expectOutput(t, exec.Command(string(harness.Program), "where", root+"/python/inner/file"), true, "1000 B at tokyo")
	expectOutput(t, exec.Command(string(harness.Program), "where", "-r", "--json", root+"/python"), true, `"tokyo": 1000`)
	expectOutput(t, exec.Command(string(harness.Program), "where", root+"/oak/v2"), false, "vancouver owns")
	t.Run("browser in a cut", func(t *testing.T) {
		if _, err := exec.LookPath("chromium"); err != nil {
			t.Skip("the program chromium is not installed; .ci/run installs it")
		}
		page := renderPage(t, address+"#python")
		expectTexts(t, page, ">copy at tokyo<", "counted from this site's copy", ">2.0 KiB<")
		expectNoText(t, page, "≥ 0 B")
	})
}
