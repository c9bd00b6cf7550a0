package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	assetCount       = 20
	assetFileCount   = 5
	publishPeriod    = time.Second
	maxReadP99Millis = 20
	// localAllowance is the time that a target leaves for the work within the sites.
	localAllowance = 50 * time.Millisecond
)

// PublishReport is the output of "bench publish --json".
type PublishReport struct {
	Verdicts
	// Latencies has each measured operation by name.
	Latencies map[string]LoadSummary `json:"latencies"`
}

// publishRun is a scenario of RunPublish in progress.
type publishRun struct {
	*environment
	SuiteOptions
	report *PublishReport
}

var publishCases = []struct {
	name string
	run  func(publishRun, context.Context) error
}{
	{"versions", publishRun.measureVersions}, {"assets", publishRun.measureAssets},
	{"farm", publishRun.measureFarm}, {"large-farm", publishRun.measureLargeFarm},
	{"logs", publishRun.measureLogListing}, {"stat", publishRun.measureFirstStat},
}

// ListPublishNames returns the cases of RunPublish.
func ListPublishNames() (names []string) {
	for _, c := range publishCases {
		names = append(names, c.name)
	}
	return names
}

// RunPublish measures readers of directories and files that another site changes.
func (l Launcher) RunPublish(ctx context.Context, options SuiteOptions) (*PublishReport, error) {
	if err := options.checkSuite(ListPublishNames()); err != nil {
		return nil, err
	}
	if options.Duration < publishPeriod {
		return nil, fmt.Errorf("--duration must be at least %s, got %s", publishPeriod, options.Duration)
	}
	report := &PublishReport{Verdicts{Scenario: "publish"}, map[string]LoadSummary{}}
	return report, l.runScenario(ctx, options.buildTopology(), func(e *environment) error {
		for _, c := range publishCases {
			if !options.isSelected(c.name) {
				continue
			}
			e.reportProgress("Measuring %s", c.name)
			if err := c.run(publishRun{e, options, report}, ctx); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
		}
		return nil
	})
}

// repeatTimed calls prepare and then measured once in each publishPeriod of the run's duration, and times measured.
func (r publishRun) repeatTimed(ctx context.Context, prepare, measured func(index int) error) (LoadSummary, error) {
	var load pacedLoad
	start := time.Now()
	for index := 0; time.Since(start) < r.Duration && sleepUntil(ctx, start.Add(time.Duration(index)*publishPeriod)); index++ {
		if err := prepare(index); err != nil {
			return LoadSummary{}, err
		}
		arrival := time.Now()
		if err := measured(index); err != nil {
			return LoadSummary{}, err
		}
		load.addSample(arrival, nil)
	}
	return summarizeLoads(start, time.Now(), &load), ctx.Err()
}

func (r publishRun) addMedianTarget(name string, summary LoadSummary, limit time.Duration) {
	r.report.Latencies[name] = summary
	r.report.addTarget(fmt.Sprintf("%s takes at most %s", name, limit), summary.P50Millis <= limit.Seconds()*1e3,
		"median %g ms, p99 %g ms, longest %g ms", summary.P50Millis, summary.P99Millis, summary.MaxMillis)
}

func formatAssetPath(root string, asset int) string { return fmt.Sprintf("%s/asset%d", root, asset) }

// drawAsset returns asset 0 for a third of the calls, and the later ones less and less often.
func drawAsset(random *rand.Rand) int {
	return int(assetCount * random.Float64() * random.Float64() * random.Float64())
}

// writeVersion creates the directory path, whose files contain version.
func writeVersion(path string, version int) error {
	err := os.MkdirAll(path, 0o755)
	for file := 0; err == nil && file < assetFileCount; file++ {
		err = os.WriteFile(fmt.Sprintf("%s/%d.usda", path, file), fmt.Append(nil, version), 0o644)
	}
	return err
}

func publishVersion(assetPath string, version int) error {
	name, temporary := fmt.Sprint("v", version), assetPath+"/latest.new"
	if err := errors.Join(writeVersion(filepath.Join(assetPath, name), version), os.Symlink(name, temporary)); err != nil {
		return err
	}
	return os.Rename(temporary, assetPath+"/latest")
}

// checkVersion fails unless the file at path has a version from minVersion to maxVersion.
func checkVersion(path string, minVersion, maxVersion int) error {
	content, err := os.ReadFile(path)
	if version, _ := strconv.Atoi(string(content)); err == nil && (version < minVersion || version > maxVersion) {
		err = fmt.Errorf("%q has version %q, expected %d to %d", path, content, minVersion, maxVersion)
	}
	return err
}

func checkMissing(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%q is not reported as missing", path), err)
	}
	return nil
}

// checkSameTime fails unless destinationSite shows the modification time that sourceSite does.
func (r publishRun) checkSameTime(path string) error {
	expected, sourceErr := os.Stat(r.getPath(sourceSite, 1, path))
	actual, err := os.Stat(r.getPath(destinationSite, 1, path))
	if err = errors.Join(sourceErr, err); err == nil && !actual.ModTime().Equal(expected.ModTime()) {
		err = fmt.Errorf("%q has mtime %s at %s, expected %s", path, actual.ModTime(), destinationSite, expected.ModTime())
	}
	return err
}

// library is a directory of assets, each with version directories and a link to the latest.
type library struct {
	name string
	// versions has the latest version of each asset whose publish has returned.
	versions [assetCount]atomic.Int64
}

// libraryRead is one kind of read, which each site but sourceSite makes rate times a second.
type libraryRead struct {
	name string
	rate float64
	// isUnchanged states that no publish changes the result.
	isUnchanged bool
	run         func(assetPath string, publishedVersion, file int) error
}

var libraryReads = []libraryRead{
	{"unchanged files", 100, true, func(assetPath string, _, file int) error {
		return checkVersion(fmt.Sprintf("%s/v1/%d.usda", assetPath, file), 1, 1)
	}},
	{"missing names", 50, true, func(assetPath string, _, _ int) error { return checkMissing(assetPath + "/override.usda") }},
	{"latest files", 5, false, func(assetPath string, publishedVersion, file int) error {
		return checkVersion(fmt.Sprintf("%s/latest/%d.usda", assetPath, file), publishedVersion, math.MaxInt)
	}},
}

func (r publishRun) startReaders(ctx context.Context, assets *library, read libraryRead) (loads []*pacedLoad) {
	for index, site := range r.topology.GetSiteNames()[1:] {
		root, random := r.getPath(site, 1, assets.name), rand.New(rand.NewPCG(r.Seed+uint64(read.rate), uint64(index)))
		loads = append(loads, startPacedLoad(ctx, read.rate, func() loadOperation {
			asset, file := drawAsset(random), random.IntN(assetFileCount)
			return func(context.Context) error {
				return read.run(formatAssetPath(root, asset), int(assets.versions[asset].Load()), file)
			}
		}))
	}
	return loads
}

// measurePublishes calls publish, which returns the directory that it has changed, while the other sites read.
func (r publishRun) measurePublishes(ctx context.Context, name string, publish func(assets *library, index int) (string, error)) error {
	assets := &library{name: name}
	for asset := range assetCount {
		assets.versions[asset].Store(1)
		if err := publishVersion(formatAssetPath(r.getPath(sourceSite, 1, name), asset), 1); err != nil {
			return err
		}
	}
	var loads [][]*pacedLoad
	for _, read := range libraryReads {
		loads = append(loads, r.startReaders(ctx, assets, read))
	}
	time.Sleep(4 * settleDelay)
	start, changed := time.Now(), name
	publishes, err := r.repeatTimed(ctx, func(int) error { return r.checkSameTime(changed) }, func(index int) (err error) {
		changed, err = publish(assets, index)
		return err
	})
	stopLoads(slices.Concat(loads...)...)
	for index, read := range libraryReads {
		summary, title := summarizeLoads(start, time.Now(), loads[index]...), name+": "+read.name
		r.report.Latencies[title] = summary
		r.report.addPromise(title+" are current", summary.Succeeded == summary.getTotal(), "%s; p99 %g ms", summary.formatCounts(), summary.P99Millis)
		if read.isUnchanged {
			r.report.addTarget(fmt.Sprintf("%s take at most %d ms, p99", title, maxReadP99Millis), summary.P99Millis <= maxReadP99Millis,
				"median %g ms, p99 %g ms, longest %g ms", summary.P50Millis, summary.P99Millis, summary.MaxMillis)
		}
	}
	r.addMedianTarget(name+": one publish", publishes, 2*r.Link.RTT+localAllowance)
	return err
}

// measureVersions publishes new versions, of the assets that are read most.
func (r publishRun) measureVersions(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.Seed, assetCount))
	return r.measurePublishes(ctx, "versions", func(assets *library, _ int) (string, error) {
		asset := drawAsset(random)
		path := formatAssetPath(assets.name, asset)
		err := publishVersion(r.getPath(sourceSite, 1, path), int(assets.versions[asset].Load())+1)
		assets.versions[asset].Add(1)
		return path, err
	})
}

// measureAssets renames new assets into the top directory, which every read walks through.
func (r publishRun) measureAssets(ctx context.Context) error {
	return r.measurePublishes(ctx, "assets", func(assets *library, index int) (string, error) {
		path := formatAssetPath(r.getPath(sourceSite, 1, assets.name), assetCount+index)
		return assets.name, errors.Join(writeVersion(path+".new", 1), os.Rename(path+".new", path))
	})
}
