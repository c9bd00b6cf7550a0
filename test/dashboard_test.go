package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// startServer starts command, and returns the first match of find in a line of its output.
func startServer(t *testing.T, command *exec.Cmd, find func(line string) (string, bool)) string {
	output, err := command.StdoutPipe()
	harness.RequireNoError(t, err)
	command.Stderr = command.Stdout
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = errors.Join(command.Process.Kill(), command.Wait()) })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if found, isFound := find(lines.Text()); isFound {
			go io.Copy(io.Discard, output) //nolint:errcheck // It ends with the process.
			return found
		}
		t.Log(lines.Text())
	}
	t.Fatalf("%v exited without printing its address", command.Args)
	return ""
}

func findURL(line string) (string, bool) { return line, strings.HasPrefix(line, "http://127.0.0.1:") }

func expectResponse(t *testing.T, method, address string, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, address, nil)
	harness.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Errorf("%s %s: status %d and error %v, expected status %d: %s", method, address, response.StatusCode, err, expectedStatus, body)
	}
	expectTexts(t, string(body), expectedTexts...)
}

func expectTexts(t *testing.T, text string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Errorf("%q is missing from:\n%s", expected, text)
		}
	}
}

// renderPage returns the DOM of a page after its scripts have run in Chromium.
func renderPage(t *testing.T, address string) string {
	return runBrowser(t, address, "--virtual-time-budget=1500")
}

func runBrowser(t *testing.T, address string, flags ...string) string {
	browser := exec.CommandContext(t.Context(), "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir="+t.TempDir(), "--dump-dom", address)
	browser.Args = append(browser.Args, flags...)
	if os.Geteuid() == 0 {
		browser.Args = append(browser.Args, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	page, err := browser.Output()
	harness.RequireNoError(t, err)
	return string(page)
}

// startPageProxy returns the address of a proxy that appends markup to the page. intercept reports whether it
// has answered the request for a name below the page.
func startPageProxy(t *testing.T, address, markup string, intercept func(http.ResponseWriter, *http.Request, string) bool) string {
	target, err := url.Parse(address)
	harness.RequireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == target.Path {
			page, err := io.ReadAll(response.Body)
			response.Body = io.NopCloser(strings.NewReader(string(page) + markup))
			response.Header.Del("Content-Length")
			return err
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !intercept(response, request, strings.TrimPrefix(request.URL.Path, target.Path)) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + target.Path
}

// renderWithHungServer is renderPage through a proxy that answers only the first request for the status.
// A pending image makes the browser wait for its timeout.
func renderWithHungServer(t *testing.T, address string) string {
	var statusCount atomic.Int32
	return runBrowser(t, startPageProxy(t, address, `<img src="pending">`, func(_ http.ResponseWriter, request *http.Request, name string) bool {
		isHung := name == "pending" || name == "status.json" && statusCount.Add(1) > 1
		if isHung {
			<-request.Context().Done()
		}
		return isHung
	}), "--timeout=12000")
}

func TestDashboard(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	root := cluster.GetPath("vancouver-1", "shows")
	const markupName = "<img src=x onerror=alert(1)> \xff#?%41"
	harness.RequireNoError(t, errors.Join(os.MkdirAll(root+"/"+markupName+"/inner", 0o755), os.Mkdir(root+"/large", 0o755)))
	for index := range 300 {
		harness.RequireNoError(t, os.WriteFile(fmt.Sprint(root, "/large/", index), nil, 0o644))
	}
	// Most fragments of the split tree are in one directory at tokyo, and most bytes in the other.
	for name, fileSizes := range map[string][]int{"many": slices.Repeat([]int{10}, 16), "few": {1440}} {
		harness.RequireNoError(t, os.MkdirAll(root+"/split/"+name, 0o755))
		for index, size := range fileSizes {
			harness.RequireNoError(t, os.WriteFile(fmt.Sprint(root, "/split/", name, "/", index), make([]byte, size), 0o644))
		}
	}
	cluster.RunCommand("hold", root+"/split/many", "--at", "tokyo")
	cluster.RunCommand("hold", root+"/"+markupName, "--at", "tokyo")
	for path, expected := range map[string]string{root + "/missing": "no such file", root + "/large/0": "not a directory"} {
		expectOutput(t, exec.Command(string(harness.Program), "dashboard", path), false, expected)
	}
	address := startServer(t, exec.Command(string(harness.Program), "dashboard", root), findURL)

	t.Run("access", func(t *testing.T) {
		parsed, err := url.Parse(address)
		harness.RequireNoError(t, err)
		for _, path := range []string{"/", "/status.json", "/token/status.json"} {
			expectResponse(t, "GET", "http://"+parsed.Host+path, http.StatusForbidden)
		}
		expectResponse(t, "POST", address+"status.json", http.StatusMethodNotAllowed)
		expectResponse(t, "GET", address+"survey.json?offset=0&path=large/../..", http.StatusUnprocessableEntity, "is outside")
		expectResponse(t, "GET", address+"survey.json?offset=9", http.StatusOK, `"subdirectories":[],"count":3`)
	})
	t.Run("browser", func(t *testing.T) {
		if _, err := exec.LookPath("chromium"); err != nil {
			t.Skip("the program chromium is not installed; .ci/run installs it")
		}
		cluster.RunSimCommand("node", "kill", "tokyo-3")
		harness.WaitUntil(t, "status shows the killed node", func() error { return checkOutput(cluster, "down: ", "status", root) })
		page := renderPage(t, address)
		expectTexts(t, page, "5 of 6</strong>nodes up", "tokyo-3 is down", "1 of 2</strong>sites healthy", "vancouver → tokyo", " ms</td>", "held at tokyo", "All of this directory", "This directory is at ", ">301</td>", "tokyo 85%", "vancouver 15%", "vancouver 90%", "tokyo 10%",
			">&lt;img src=x onerror=alert(1)&gt; \uFFFD#?%41</a>")
		_, link, _ := strings.Cut(page, `href="#%3c`)
		link, _, _ = strings.Cut(link, `"`)
		expectTexts(t, renderPage(t, address+"#%3c"+link), ">inner</a>")
		expectTexts(t, renderWithHungServer(t, address), `<main class="stale">`, "5 of 6</strong>nodes up", `No answer from "roamfs dashboard" since`)

		cluster.RunSimCommand("node", "kill", "tokyo-1")
		cluster.RunSimCommand("node", "kill", "tokyo-2")
		expectTexts(t, renderPage(t, address), "3 of 6</strong>nodes up, 3 unreachable")
	})
}

func checkOutput(cluster *harness.Cluster, expected string, arguments ...string) error {
	if output := string(cluster.RunCommand(arguments...)); !strings.Contains(output, expected) {
		return fmt.Errorf("%v printed %q, expected %q", arguments, output, expected)
	}
	return nil
}

func TestWhereExplainsPlacement(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	local, remote := cluster.GetPath("vancouver-1", "shot/file"), cluster.GetPath("tokyo-1", "shot/file")
	harness.RequireNoError(t, errors.Join(os.Mkdir(cluster.GetPath("vancouver-1", "shot"), 0o755), os.WriteFile(local, nil, 0o644)))
	locked, err := os.Open(local)
	harness.RequireNoError(t, err)
	defer locked.Close()
	harness.RequireNoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_SH))
	readUntilExplained := func(expected string, paths ...string) {
		harness.WaitUntil(t, "where explains the placement", func() error {
			for range 100 {
				for _, path := range paths {
					harness.RequireNoError(t, harness.CheckContent(path, nil))
				}
			}
			return checkOutput(cluster, expected, "where", local)
		})
	}
	readUntilExplained("staying: its owner is the main user of its directory; locked at vancouver", local)
	readUntilExplained("staying: its directory is shared by vancouver, tokyo", local, remote)
	readUntilExplained("staying: tokyo is the main user of its directory, but only reads it", remote)
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("tokyo-1", "shot/renders"), 0o755))
	readUntilExplained("staying: tokyo is the main user of its directory, and has worked in it for", remote)
	harness.RequireNoError(t, locked.Close())
	readUntilExplained("the site dominated the use of its directory", remote)
	expectTexts(t, string(cluster.RunCommand("hold", local, "--at", "tokyo", "--json")), `"fragments": 1`)
	harness.RequireNoError(t, checkOutput(cluster, `"placement": "staying: held at tokyo`, "where", local, "--json"))
	harness.RequireNoError(t, checkOutput(cluster, "vancouver\ntokyo\n", "__complete", "move", local, "--to", ""))

	cluster.RunSimCommand("link", "vancouver", "tokyo", "--down")
	expectOutput(t, exec.Command(string(harness.Program), "where", local), false, "of tokyo has not answered vancouver")
	expectTexts(t, readLogs(t, cluster), `owner=tokyo cause="tokyo owns file:`)
}

func TestMountServesMetricsAndLogsJSON(t *testing.T) {
	fixture := newMountFixture(t)
	arguments := append(fixture.getMountArguments(), "--log-json", "--metrics-address", "127.0.0.1:0")
	address := startServer(t, exec.Command(arguments[0], arguments[1:]...), func(line string) (string, bool) {
		_, address, isFound := strings.Cut(line, `"address":"`)
		return strings.TrimSuffix(address, `"}`), isFound
	})
	harness.WaitUntil(t, "the mount answers", func() error { return exec.Command(string(harness.Program), "where", fixture.mountPoint).Run() })
	expectResponse(t, "GET", "http://"+address+"/metrics", http.StatusOK, "roamfs_mount_refusals_total 0", "roamfs_certificate_expiry_timestamp_seconds ")
}
