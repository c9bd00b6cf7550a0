package tomlfile

import (
	"strings"
	"testing"
)

type linkDocument struct {
	Mbit   int      `toml:"mbit"`
	RTT    Duration `toml:"rtt"`
	Jitter Duration `toml:"jitter"`
}

func (*linkDocument) Validate() error { return nil }

func TestDurationWithoutUnitNamesItsLine(t *testing.T) {
	for _, assignment := range []string{`rtt = 150`, `rtt = 1.5`, `rtt = '150'`} {
		err := Decode("link.toml", []byte("mbit = 150\n\n"+assignment+"\njitter = '1ms'\n"), new(linkDocument))
		if expected := `link.toml:3: in "` + assignment + `"`; err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error = %v, expected the prefix %s", err, expected)
		}
	}
}
