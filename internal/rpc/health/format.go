package health

import (
	"fmt"
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var delayNames = map[pb.HealthCause]string{
	pb.HealthCause_HEALTH_CAUSE_CPU:     "CPU scheduling delay",
	pb.HealthCause_HEALTH_CAUSE_DISK:    "disk latency",
	pb.HealthCause_HEALTH_CAUSE_APPLY:   "apply lag",
	pb.HealthCause_HEALTH_CAUSE_NETWORK: "network round trip",
	pb.HealthCause_HEALTH_CAUSE_READ:    "disk read latency",
}

// FormatCause returns "write_failure", "cpu", "disk", "read", "apply", "network" or "loss".
func FormatCause(cause pb.HealthCause) string {
	return strings.ToLower(strings.TrimPrefix(cause.String(), "HEALTH_CAUSE_"))
}

// FormatDegradation describes degradation for an administrator.
func FormatDegradation(degradation *pb.Degradation) string {
	if degradation.Cause == pb.HealthCause_HEALTH_CAUSE_WRITE_FAILURE {
		return "cannot write its state: " + degradation.Error
	}
	if degradation.Cause == pb.HealthCause_HEALTH_CAUSE_LOSS {
		const percentNs = float64(lossDelay) / 100
		return fmt.Sprintf("packet loss is %.1f%%, that of its peers %.1f%%", float64(degradation.DelayNs)/percentNs, float64(degradation.PeerDelayNs)/percentNs)
	}
	const resolution = 100 * time.Microsecond
	return fmt.Sprintf("%s is %v, that of its peers %v", delayNames[degradation.Cause],
		time.Duration(degradation.DelayNs).Round(resolution), time.Duration(degradation.PeerDelayNs).Round(resolution))
}
