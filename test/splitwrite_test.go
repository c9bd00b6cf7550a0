package test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestLargeAppendsOfTwoMountsStayWhole appends records that the kernel splits, with and without a shorter last part.
func TestLargeAppendsOfTwoMountsStayWhole(t *testing.T) {
	const appendCount = 3
	cluster := harness.StartCluster(t, buildTopology(1, 2))
	for name, length := range map[string]int{"whole": 8 << 20, "partial": 8<<20 + 1} {
		var appenders errgroup.Group
		var files []*os.File
		for _, mount := range []string{"vancouver-1", "vancouver-2"} {
			files = append(files, openTestFile(t, cluster.GetPath(mount, name), os.O_CREATE|os.O_WRONLY|os.O_APPEND))
		}
		for index, file := range files {
			appenders.Go(func() (err error) {
				record := bytes.Repeat([]byte{byte(index)}, length)
				for count := 0; count < appendCount && err == nil; count++ {
					_, err = file.Write(record)
				}
				return errors.Join(err, file.Sync())
			})
		}
		harness.RequireNoError(t, appenders.Wait())
		content, err := os.ReadFile(files[0].Name())
		if harness.RequireNoError(t, err); len(content) != len(files)*appendCount*length {
			t.Fatalf("%s has %d bytes, expected %d", name, len(content), len(files)*appendCount*length)
		}
		for offset := 0; offset < len(content); offset += length {
			if count := bytes.Count(content[offset:offset+length], content[offset:offset+1]); count != length {
				t.Errorf("the record of %s at %d has %d bytes of one mount, expected %d", name, offset, count, length)
			}
		}
	}
}
