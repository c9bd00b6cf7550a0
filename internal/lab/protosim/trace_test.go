package protosim

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var (
	fragmentField = regexp.MustCompile(`\b(fragments?|id|child|expected_child|\w*directory|file|created|parent|\w+_ancestors|extras):\s*(\d{4,})`)
	timeField     = regexp.MustCompile(`\s*\b\w+_ns:\s*-?\d+`)
)

// formatTrace formats one line of a trace, with readable fragment IDs and without timestamps.
func formatTrace(format string, arguments []any) string {
	line := timeField.ReplaceAllString(fmt.Sprintf(format, arguments...), "")
	return fragmentField.ReplaceAllStringFunc(line, func(field string) string {
		parts := fragmentField.FindStringSubmatch(field)
		id, _ := strconv.ParseUint(parts[2], 10, 64) // The pattern admits only digits.
		return parts[1] + "=" + fragment.Format(id)
	})
}

func formatAddress(address *pb.Address) string {
	switch {
	case address.Mount != 0:
		return fmt.Sprintf("mount%d", address.Mount)
	case address.Node != 0:
		return fmt.Sprintf("node%d.%d", address.Site, address.Node)
	}
	return fmt.Sprintf("shard%d.%d", address.Site, address.Shard)
}

func (sim *simulation) traceMessage(event string, message *pb.Message) {
	if sim.traceOutput != nil {
		body := message.CloneVT()
		body.From, body.To, body.Class = nil, nil, 0
		if deliver := body.GetDeliver(); deliver != nil {
			clear(deliver.Transfers)
		}
		sim.writeTrace("%s %s->%s %v", event, formatAddress(message.From), formatAddress(message.To), body)
	}
}
